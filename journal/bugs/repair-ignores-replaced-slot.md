# `repair` did not handle a slot that follows a lost one

**Found by** the author of the predecessor digest (a model). The manual had two untested remedies, and each discarded acknowledged pushes.

**Cause.** `repair` looked only for absent slots.

**Fix.** It treats the stored slot N-1 as missing, with its verdicts fixed, and searches as for a gap. The new slot holds the operations of both histories.
If no such slot exists, it changes nothing and prints the keys to delete. Those are slots N and N+1 if the log ends there, since no push that began after the loss
is acknowledged in them. A longer log means that the store overwrote N-1; two acknowledged pushes then conflict, and slot N-1 is the smaller loss.

**Test.** `replaced_slot_test.go`, which also follows the printed steps.

**Cost.** It writes a slot unconditionally. [Several such breaks](discarded-slot-cannot-be-rebuilt.md) needed another fix.

**Mistakes.** The twelfth tester of changes (a model) found two. If a later branch needed the pack of the rejected push, `repair` reported a lost upload and advised
`--force`, which broke that branch. That is now a conflict, even with `--force` (`TestRepairReportsAConflictIfABranchNeedsTheRejectedPush`).
The message also prescribed `packlog log`, which fails on such a log, so `repair` prints the operations itself.
