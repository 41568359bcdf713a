# `verify` called a checkpoint damaged after a second of server errors

**Found by** the first tester of changes (a model). With 503 for one key during 4 s, `verify` exited with 5 on an intact repository.

**Cause.** [The fix for unreadable checkpoints](minio-damaged-checkpoint.md) took 7 failures as proof of damage. Instances also deleted the checkpoint then.

**Fix.** After 7 failures an instance only skips the checkpoint. `verify`, `repair` and a deletion need failures until the retry period ends, after a minute.

**Test.** `TestOnlyFailuresThroughTheRetryPeriodProveDamage`.

**Cost.** `verify` and `repair` wait a minute for each object that the store cannot read.
