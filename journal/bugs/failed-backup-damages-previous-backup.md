# An unfinished backup damaged the previous one, and a finished one kept purged objects

**Found by.** The operator tester (a model).

**How it showed.** A second backup stopped after its first command. The restored repository could not be cloned, not even at the commit of the
complete backup. After a purge and a complete backup, a restore returned the purged pack.

**Cause.** The manual's commands always wrote to one directory, and `rclone copy` never deletes.

**Fix.** The commands use a new directory, and move the link `backup` only after both copies have succeeded.

**Test.** `TestManualBackupNeitherChangesNorInheritsThePreviousOne` runs the manual's commands.

**Notes.** Cost: each backup is a full copy. A later tester (a model) showed that the link cannot replace
a directory `backup` of the former commands. `ln` then fails, and the changelog says to rename it.
