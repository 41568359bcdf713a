# The repetition of a restore did not read the original bucket

**Found by** an independent model test of backups.

**How it showed.** A revoked token stayed valid, with exit code 0 and no warning, if one `create` had run on the restored prefix.

**Cause.** The restore read only the source of the newest snapshot, which by then was its own target.

**Fix.** It reads the sources of the restored snapshot and of all later ones, except its target. The plan records them, so the repetition also works after that snapshot is pruned.

**Cost.** Each worker reads the records of the kept snapshots.

**Test.** `TestRepeatedRestoreReadsTheOriginalBucketAfterTheBackupHasContinued`.
