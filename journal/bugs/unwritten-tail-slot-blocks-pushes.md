# On MinIO, a slot that only the tail held failed every push on a cold instance

**Found by** an independent model test of the log. An instance was killed between the PUTs of the tail and of its slot. Ten of ten later pushes on cold instances failed, and logged a lost slot that had never existed.

**Cause.** If the listing is slow, a push probes the slot after the tail. Its absence counted as proof that the tail's last slot was the head. That slot is only a proposal.

The test found a second effect. If the slot existed and the listing omitted it, the sync ended without applying it, so a fresh read missed an acknowledged push.

**Fix.** A proof counts only if its head was listed or read, and applied. Otherwise the sync probes from the listed head.

**Cost.** One more round trip for a push on a cold instance whose listing precedes the tail's last slot.

**Test.** `TestLastSlotOfTheTailCountsOnlyIfItIsInTheLog`.
