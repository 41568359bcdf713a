# A backup that overlapped a reverted rename lost the repository

**Found by.** The tester of backups and upgrades (a model).

**How it showed.** During a backup, a repository was renamed back to its former name and collected. After the restore, each name redirected to the
other.

**Cause.** A pin's release waited only for retired packs of other names. After a rename back, the inherited packs have the repository's own name.

**Fix.** The pin of a rename stays whole for a grace period after the target's creation.

**Test.** `TestPinOfARenameOutlivesItsUseByTheGracePeriod`, also for a repository without packs.
