# Pushes to a restored repository logged `storing a hint failed`

**Found by** an independent model test of backups.

**How it showed.** After a restore, each push to the default branch of a repository with a tree snapshot logged that error and counted a maintenance failure. All answers were right.

**Cause.** The hint holds parts of the layers and of recent, replaced uploads. A backup omits both. Collection skips a hint whose pack is absent, but the writer that follows a push did not.

**Fix.** It skips it too. The next refresh of the layers stores the hint.

**Wrong guess.** My first tries had no tree snapshot, and showed nothing.

**Cost.** None.

**Test.** `TestHintOverTheLayersThatARestoreOmitsIsNoFailure`.
