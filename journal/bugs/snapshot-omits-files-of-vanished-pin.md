# Snapshots lacked the packs of a fork whose pin had vanished

**Found by** an independent model test of backups.

**How it showed.** After a failover to a replica without a fork's pin, `create`, `prune`, `verify --quick` and `restore` exited with 0, and the restored fork could not be cloned.

**Cause.** A pin was checked only when the fork's creation was copied. An unchanged fork was never looked at again.

**Fix.** Each capture compares the pins of the former and the new state. The holder of one that is gone or narrowed must have stopped needing it, or copies the files.
That reads no slot of the holder, and falls back to the preceding snapshot. So it also closes a second hole: the last captured state of a damaged fork lost the packs that its source had released since.
A restore now reports a repository whose files the snapshot lacks.

**Cost.** Such a fork's inherited files are stored twice.

**Test.** `TestUnchangedForkGetsItsOwnCopiesWhenItsPinVanishes`, `TestLastCapturedStateOfADamagedForkKeepsThePacksThatItsSourceHasReleased`. `TestFullCreateCompletesASnapshotThatOmitsFiles` shows that `--full` heals such a backup.
