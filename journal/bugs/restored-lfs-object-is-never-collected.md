# A restored Git LFS object is never collected

- **Found by** a tester of changes (a model).
- **Symptom.** A creation or rename, and then an upload, fell between the two backup commands. After the restore, no sweep or purge deleted that object.
- **Cause.** Collection skips a name without a log, and every prefix of a slot after the last creation, which a concurrent creation may own.
- **Failed fix.** After the grace period, fences advanced the log past that slot. If no creation took it, and no relative's state protected the prefix, it was deleted. A second tester (a model) showed a loss:
  if 0.2.0 has served and swept the restored bucket, no link or announcement leads from the lost name to its rename target, whose live objects were then deleted. Only a read of every log could find that target, so the fix was undone.
- **Not tried.** Deleting the prefix only if this release has seen an announcement of the lost repository.
- **Tests.** `TestLargeObjectOfALostCreationIsCollected` is expected to fail. `TestLargeObjectOfALostCreationStaysForAnUnlinkedFork` fails with the undone fix.

**Since 0.4.0** [`recover`](../recovery.md) reads every log, and both tests pass.
