# A clock that was briefly a month behind ended the retention of earlier changes

**Found by** an independent model test of clocks.

**Symptom.** After 8 slots with timestamps a month old, pruning destroyed a branch that had been deleted an hour before them. A repository that was deleted in those seconds was released at once.

**Cause.** The backward scan for retained values ended at 8 old timestamps, and a deletion trusted its own.

**Fix.** No slot is older than a predecessor. The scan for retained values runs forward from the last pruning.
A deletion whose retention seems over is dated by the latest of its 32 predecessors, and of a sample of the earlier ones at doubling distances.

**Rejected.** Monotonic timestamps at the writer: one time in the future would then date every later slot. A backward scan of 1,024 old slots with a sample of the earlier ones missed a short recent run.

**Remainder.** A change in a repository that was idle for the retention period has no recent predecessor. Its wrong timestamp cannot be told from a true one.

**Test.** `TestSlowClockDoesNotEndTheRetentionOfARefValue`, `TestSlowClockDoesNotEndTheRetentionOfADeletedRepository`; `TestSlowClockDoesNotEndTheRetentionOfAnIdleRepository` is expected to fail.

**Cost.** A pruning also reads the expired slots since the last one, usually a quarter more. The expiry of a deleted repository reads up to 32 slots, and one more per doubling of the log.
