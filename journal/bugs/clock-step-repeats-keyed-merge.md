# A step of the store's clock let a keyed merge apply twice (partly open)

**Found by** an independent model test of clocks.

**Symptom.** A keyed merge ran while the store's clock was 2 hours behind, and was rolled back. After the correction, `gc` deleted its first copy, and the next copy undid the rollback.

**Cause.** The hour of a first copy, its claims and its deletions counted from their modification times.

**Fix.** A writer that has seen a time over 30 s ahead of the store's first stores it in the name of a marker, which sorts before those keys.
Collection adds the difference to the keys from within an hour of the marker, unless its time is still in the future.
An instance also does not count a [forward step that it has seen](clock-step-ends-idempotency-key.md). Release 0.4.0 ignores the marker, and deletes the keys as before.

**Rejected without an attempt.** A field in the first copy would cost one GET for every keyed merge, and would not cover the other keys.

**Open.** A `gc` or an instance that starts while the store's clock is over an hour ahead deletes a first copy from before the step.
It reads the same as a process whose own clock is behind, and which must delete the key; see the [attempts for retention](fast-store-clock-ends-retention.md).
`TestCollectorThatStartsWhileTheStoreClockIsAheadKeepsTheFirstCopy` is expected to fail.

**Test.** `TestFirstCopyLastsAnHourIfTheStoreClockWasBehind` and `TestInstanceThatHasSeenAForwardStepOfTheStoreClockKeepsTheFirstCopyForAnHour`.

**Cost.** None while the clocks agree. An instance whose clock is or was ahead sends one more PUT for each keyed merge. If it is ahead by less than an hour, the keys last that much longer.
