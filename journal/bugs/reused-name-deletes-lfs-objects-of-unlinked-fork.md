# After a restore under 0.2.0, reusing a lost name deleted the Git LFS objects of its fork

- **Found by** a tester of the fixes (a model). The download failed on 0.2.0 too.
- **Symptom.** A backup lacks the log of a name, but has that of its fork or rename target. 0.2.0 serves and sweeps the restored bucket. Once the name is created again, collection deletes the Git LFS objects that the other repository inherited.
- **Cause.** The [check for forks without a pin](reused-name-deletes-lfs-objects-of-deleted-fork.md) follows links. 0.2.0 writes none, and deletes the announcement that makes a sweep check the fork's pin.
- **Fix.** Without a link, the prefix of an earlier repository is deleted only if its slot holds an accepted creation or push. That costs one GET per prefix.
- **Limits.** Such a prefix [is never collected](restored-lfs-object-is-never-collected.md), even without a fork. By the code, it is still deleted if a later creation or push took that very slot.
  `packlog gc NAME` on the fork or rename target copies its objects beforehand.
- **Tests.** `TestReuseOfALostNameKeepsTheLargeObjectsOfAnUnlinkedDescendant`, and `TestCollectionOfAnUnlinkedDescendantProtectsItsLargeObjects` for that command. Both imitate the sweeps of 0.2.0.
