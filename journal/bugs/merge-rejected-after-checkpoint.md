# A writer that had loaded a checkpoint rejected a merge whose source was only fast-forwarded

**Found by** an independent model test of the fixes, by reading. A test then showed it: beside 40 other slots, a merge needed a second attempt.

**Cause.** A slot's writer accepts a moved source if it knows that no slot since the merge's observed one has rewound it. It keeps that in memory, and knew nothing of the slots that it had skipped by a checkpoint.

**Fix.** Before such a rejection it reads those slots, and decides again. If that fails or takes 16 round trips, the rejection stands, and the merge is repeated as before.

**Test.** `TestSourceThatIsFastForwardedInSkippedSlotsIsMerged`, `TestSourceThatIsRewoundInSkippedSlotsIsNotMerged`.

**Cost.** Only that slot is delayed, by a round trip per 32 skipped slots.
