# A store's clock that is ahead ends the retention period early (open)

**Found by** an independent model test of clocks.

**Symptom.** The store's clock was 30 days ahead for 15 s, and every host's was right. A sweep released a repository that had been deleted seconds before, and its restore got 404 for good. Reachable objects are never affected.

**Cause.** If the two clocks differ, maintenance [uses the store's](../clock-skew.md), as every release has documented.

**Failed attempts.** Both were built, and both kept the repository on a real cluster.

1. Retention ended only by the earlier of the two clocks. A host whose own clock is behind then collects nothing for that long, which failed two cases of `TestSlowClockDoesNotEndTheRetentionOfAnIdleRepository`.
2. A process ignored only the forward steps of the store's clock that it had seen itself, unless its own clock agreed. That passed the Go tests of clocks. But it protects no `gc`, and no instance that starts during the fault.

With either, running instances no longer followed the store's clock forward: in an earlier reproduction, a repository that was deleted under `--retention 1d` was still stored after 10 days by that clock. That breaks the documented rule, so neither was kept.
The two cases send the same requests and get the same kind of answers, until the clock steps back after the deletion has been carried out.

**Why no complete fix exists.** A process that starts during the fault has two clocks that differ. It reads the same as one whose own clock is behind and whose repository has expired, and it must collect in that case.

**Test.** `TestFastStoreClockDoesNotEndTheRetentionOfADeletedRepository` is expected to fail.

**Cost.** None; nothing was changed.
