# One push in 8 was answered before a checkpoint covered a damaged slot

**Found by** a tester of the fixes (a model). If the instance crashed right after `ok`, cold instances answered 500.

**Cause.** The [comparison of slots](push-follows-undetected-slot-damage.md) relied on a checkpoint that was due at the push's slot, but still a background task.

**Fix.** Only a checkpoint that was listed or stored counts.

**Test.** `TestPushWithADueCheckpointCoversDamageBeforeItsResult`.

**Cost.** That checkpoint may be stored twice.
