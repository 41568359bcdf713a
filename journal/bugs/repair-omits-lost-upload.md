# `repair` ignored the tail, refused intact logs and omitted lost uploads

**Found by.** Known from the manual's caveats; the operator tester (a model) measured 43 refusals in 1,020 logs.

**How it showed.** `repair` decided slots again although the tail held their bytes, refused logs whose uploads were intact, exited with 0 without a
push whose upload was lost, and left outdated checkpoints after a crash in its last step.

**Cause.** It used only the uploads, a local search, and the contradictions that this search happened to meet.

**Fix.** Slots are copied from the tail if it also holds the slot after them. A slot to which no upload can be assigned, and a push whose old value
nothing explains, are ambiguous. The search leaves local minima by seeded random moves. On a log without a gap, `repair` deletes the checkpoints that
differ from the replay.

**Test.** `TestRepairCopiesSlotsFromTheTail`, `TestRepairReportsALostUpload` and `TestSecondRepairDeletesTheCheckpointsOfTheLostOrder`.

**Notes.** Two parts remain. (1) Suppose that a slot held pushes A and B, that the slot and B's upload are lost, and that nothing later refers to B.
Every remaining key is then the same as if B had never been sent, in which case exit code 0 is right, so no program can tell the two apart:
`TestRepairReportsALostUploadThatNothingRefersTo`. (2) 2 of 60,000 random logs with intact uploads are still refused: `TestRepairLeavesEveryLocalMinimum`.

Of the first 10,000 logs, 18 were refused without the random moves, 4 with them, and 1 with restarts from a shuffled order. None is refused since the
first order also uses the refs that a fork copied, and delays what follows a pin to the pin's first slot: `TestRepairFindsTheOrderOfTwoPinsAmongPushesWithoutPacks`.
A hundred times more restarts did not help, because the bound on the search's time ends it first.

Seed 28195 was still refused with twenty times the steps. It needs an exchange of two operations, which keeps the ID of a pin between them.
With exchanges from the start, seed 78486 was refused instead, so they begin at half of the bound. None of the first 160,000 logs with digests is refused now, and
`TestRepairLeavesEveryLocalMinimum` requires both seeds to be rebuilt. The search remains a heuristic, and logs without digests were not measured again.

**Part (1).** Slots of format 3 have a digest of the accepted uploads, so the part remained for the newest slot and for slots of earlier formats. No program can find that push, but exit code 0 claimed a proof.
If no digest, checkpoint or later reset confirms a rebuilt slot, `repair` now rebuilds it, prints `unproven`, and exits with 5 unless `--force` is given, or `--prefer` names the acknowledged pushes.
To keep that rare, it also accepts the digest in the damaged bytes of the newest slot, which survives a flipped bit. The tail's copy of the newest slot is no proof: it may be a proposal that lost.

**Failed attempt.** Changing nothing without `--force`. Two end-to-end cases with a truncated newest slot, the usual result of a power cut, then left the repository at status 500, and no evidence could have resolved it.

**Test of part (1).** `TestRepairReportsALostUploadThatNothingRefersTo`, `TestDigestInTheDamagedNewestSlotProvesItsRepair`, `TestRepairOfTheEmptyNewestSlotIsNotReportedAsProven`.

**Cost.** The repair of an empty or truncated newest slot, or of a slot before format 3 without a later checkpoint, exits with 5 also if nothing is lost. One more read for a damaged newest slot.
