# A stalled write undid a rollback from its first seconds (partly open)

**Found by** developers (models), as the remainder of the checks for [pushes](partitioned-body-reverts-rollback.md) and [creations](stalled-creation-undoes-deletion.md).
Tests for [the narrower refusals](stall-check-refuses-valid-writes.md) showed the last two rows.

| A rollback was undone if | Cause | Fix |
|---|---|---|
| The head was read within 2 s, and the body stalled for longer | Such a head counted as the one at the arrival | A write that is submitted over 2 s late fails if the rollback's timestamp lies between the arrival and that read |
| The instance knew the first copy, or the call was a create, fork, rename, deletion or restore | Only the store's clock, with whole seconds, or a margin of 1 s ordered the rollback | Within the uncertainty of the store's clock, the rollback's timestamp decides |
| A merge was repeated as a push of its source | A fast-forward to a stored commit has an unknown ancestry, and did not count as an advance | Any earlier update of the ref counts |
| Only a later ref of a push was repeated | Only the first commit of the push was looked up | Each of up to 16 refs is judged by its own commit |

The answer is "nothing was changed", 503 or 504, which is true whatever the clocks say. The earlier attempt for creations answered 409, and so needed the margin.

**Test.** `TestStalledCopyFailsOnlyForAnEarlyRollbackAfterItsArrival`, `TestPushWithAShortStoreStallDoesNotUndoAnImmediateRollback`, `TestStalledCreationIsRejectedForACreationInItsFirstSecond`,
`TestDelayedMergeFailsOnlyIfARewindRemovedItsSource` and `TestPushAtAPausedInstanceFailsOnlyForTheRefWithAStoredCommit`.

**Where the attempt fails.** The rollback's writer has a clock that is behind by more than the time since the arrival. `TestStalledCopyDoesNotUndoAnEarlyRollbackOfASkewedWriter` and
`TestStalledCreationIsRejectedForAnImmediateDeletionByASkewedWriter` are expected to fail. Take a rollback 0.1 s after the arrival by a writer that is 0.2 s behind, and one 0.1 s before it
by a writer with a right clock, within one second of the store's clock. Slots, modification times and requests are equal. The second write is deliberate, so refusing both would fail it whenever its upload is slow.

**A stall under 2 s, in release 0.4.0.** A write that is submitted within 2 s of its arrival (a lifecycle call within 1 s), or a merge or `restore-ref` that reads its state by then, still counts as concurrent with the rollback.
Two attempts ran the check for pushes and settings, and required both clocks to allow a rollback after the arrival: one for every request,
one for a head that was read over 500 ms late. Both kept the rollback. Both also refused a valid push that was sent 0.1 s after the rollback was acknowledged, if the rollback's writer was 0.2 s ahead
(`TestDeliberateRepetitionAppliesAfterAShortStallDespiteClockSkew`). The first makes requests without any stall depend on clocks, and the second leaves the bug below 500 ms, so both were withdrawn.

No rule passes both tests in general. Their instances get the same request and the same slots with the same timestamps, and the modification times are equal whenever both rollbacks fall in one second of the store's clock.
That holds for every kind of write. A threshold only selects which of the two fails.

**Cost.** One read of a slot for a write that is over 2 s late, if its instance did not know the last change of its refs and the repository has had a discard since.

**Since 0.4.0** [the store's clock orders a late write](../late-writes.md), and `TestStalledCreationIsRejectedForAnImmediateDeletionByASkewedWriter` passes. The other test of a skewed writer was removed.

**The short stall, narrowed.** A wrong answer is worse than a refusal that can be repeated, so the second attempt is back in another form. A write whose first head comes 400 ms or more after its arrival
doubts the changes that their writers stamped between the two. A stamp after the read of that head shows only a fast clock, and does not count. A slot is stamped before it is sent, so clocks that agree to within
a round trip refuse no write that followed the acknowledgment. A request whose last input is 400 ms old when it is read dates from that input, which covers a pause under 3 s on Linux.
`TestCopyWithAShortStallDoesNotUndoARollback` now passes for every kind of write, beside `TestRepetitionWithAShortStallAppliesRightAfterARollback`, `TestMergeWithAShortStallUndoesNoChangeAfterItsArrival`
and `TestRequestOfAnUndetectedPauseDatesFromItsLastInput`.

That costs one `getsockopt` for each HTTP/1 request, and one more for each that is no GET. A stalled merge, lifecycle call or change of settings reads one slot if something that it depends on has changed since its
cached head; a push to an existing ref reads none. A valid repetition is refused if it stalls, and the rollback's writer is ahead by more than the time since the rollback and by less than that plus the stall.

**What remains.** A stall under 400 ms, or under 2 s if the rollback's writer has a clock that is behind by more than the time since the arrival, or ahead by more than the rest of the stall. The proof above applies.
`TestCopyWithAShortStallDoesNotUndoARollbackOfASlowClock` is expected to fail.
