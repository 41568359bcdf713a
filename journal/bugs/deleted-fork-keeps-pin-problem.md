# A deleted fork lost a pack after a restore

**Found by.** The tester of backups and upgrades (a model).

**How it showed.** A backup overlapped a push, a fork and the fork's deletion. Six hours after the restore, `repo restore` of the fork exited with 0,
and it could not be cloned.

**Cause.** A deleted repository cannot copy its packs, and a replacement pin covers only what the source's restored log has.

**Fix.** The source keeps each key that an unpinned descendant protects, and with it the announcement that names that descendant.

**Test.** `TestDeletedForkKeepsAPackThatTheLogOfItsSourceLacks`.
