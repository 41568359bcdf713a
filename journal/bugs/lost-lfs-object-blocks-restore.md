# One lost Git LFS object blocked the restore of its repository

**Found by** an independent model test of backups.

**How it showed.** `backup restore NAME` restored nothing from any later snapshot.

**Cause.** Any missing file failed the command, although the refs need only the packs.

**Fix.** It restores the rest, names each lost object, and exits with 5. The object is not registered, so a client can upload it again.

**Cost.** None.

**Test.** `TestRepositoryIsRestoredWithoutItsLostLargeObject`.
