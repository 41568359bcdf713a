# `recover` discarded old data despite `--max-lag`

**Found by** an independent model test of backups.

**How it showed.** It exited with 0 after dropping 30 days of a recently renamed repository for one old missing object. It also deleted an old fork and an old tag whose last slots were damaged, and which checkpoints still served.

**Cause.** It took the age only from the first intact slot that it discarded in the same log, and skipped the check without one.

**Fix.** It also dates the checkpoints that it would delete, the slot that first added each missing key, and the changes that a recreated rename would lose under its former names. Any of them can make the repository damaged, and then its source keeps the pin.

**Cost.** A draft holds one time for each key of its log.

**Test.** `TestOldMissingKeyLeavesTheRepositoryUnchanged`, `TestOldLastSlotThatACheckpointCoversIsNotDiscarded`, `TestRenamedRepositoryWithoutAnyRecentCompleteStateIsLeftUnchanged`.
