# A clock that was briefly a month behind ended the retention of earlier changes

**Found by** an independent model test of clocks.

**Symptom.** After 8 slots with timestamps a month old, pruning destroyed a branch that had been deleted an hour before them. A repository that was deleted in those seconds was released at once.

**Cause.** The backward scan for retained values ended at 8 old timestamps, and a deletion trusted its own.

**Fix.** No slot is older than a predecessor. The scan for retained values runs forward from the last pruning.
A deletion whose retention seems over is dated by the latest of its 32 predecessors, and of a sample of the earlier ones at doubling distances.

**Rejected.** Monotonic timestamps at the writer: one time in the future would then date every later slot. A backward scan of 1,024 old slots with a sample of the earlier ones missed a short recent run.

**Second part.** A change in a repository that was idle for the retention period has no recent predecessor. Its writer now also stores `LatestTime` in the slot, if that is over 30 s
after the slot's time: the latest time by its system clock, by every earlier answer of the store, and by the sweeps that it lists at start-up. Retention counts from it, unless it is in the future.
It is outside the stamp, because checkpoints hold the stamp, and 0.4.0 would encode them differently. Collectors of 0.4.0 ignore it.
Counting from the first collection that sees the change was rejected: with `--sweep-interval 0s`, every `gc` would keep everything for one more period.

The creation of a renamed, restored or forked repository protects its inherited values. An independent model test found that it still used its own timestamp; it is now dated like a deletion,
at the same reads per pruning: `TestSlowClockAtARenameDoesNotEndTheRetentionOfInheritedValues`.

**Limit.** If the writer has never seen a right clock (its host and the store are both behind, and it is a command or finds no earlier sweep), the slot and its upload equal those of a change
at that earlier time, which must expire. `TestTwoSlowClocksDoNotEndTheRetentionOfAnIdleRepository` is expected to fail.

**Test.** `TestSlowClockDoesNotEndTheRetentionOfARefValue`, `...OfADeletedRepository`, `...OfAnIdleRepository`, and `TestSystemClockThatIsFarAheadDoesNotProlongTheRetention`.

**Cost.** A pruning also reads the expired slots since the last one, usually a quarter more. The expiry of a deleted repository reads up to 33 slots, and one more per doubling of the log.
An instance lists `sweeps/` once at start-up. A clock that is or was ahead adds 10 bytes to each slot of that instance, and prolongs retention by its error, if that is below one period.
