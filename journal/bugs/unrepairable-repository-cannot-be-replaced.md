# A repository beyond repair could not be replaced from a backup

**Found by** an independent model test of backups.

**How it showed.** After the loss of a slot and its upload, `repair`, `repo delete` and `backup restore NAME` all failed, and the name answered 500 for good.

**Cause.** The deletion and the restore must read the current state, and no command could give such a log one.

**Fix.** `repair --force --discard` returns the log to the slot before its first defect, and prints the operations that it drops. Without those flags, the error lists them. It is a reset like any other, so instances keep running and forks get links.
It is offered only if no instance can read the repository.

**Wrong guesses.** Letting `repo delete` or the restore append that reset would drop pushes that neither prints, also in a log that a plain `repair` can rebuild.

**Cost.** None.

**Test.** `TestUnrepairableRepositoryIsReplacedFromTheBackup`, `TestNoRollbackIsOfferedWhileACheckpointServesTheRepository`.
