# `verify` and `restore` did not name the forks that a lost object damaged

**Found by** an independent model test of backups.

**How it showed.** They named a redirect, and not the renamed repository and its fork, whose clones failed.

**Cause.** A lost blob was charged to the name whose manifest lists it.

**Fix.** `create`, `verify` and `restore` follow the pins from that name, and report each holder that needs the file and has no copy.

**Cost.** Reads of those holders, only after a loss.

**Test.** `TestLostFileIsReportedForEachRepositoryThatHasInheritedIt`, `TestVerifyFindsEveryDamagedKeyAndANewCopyReplacesIt`.
