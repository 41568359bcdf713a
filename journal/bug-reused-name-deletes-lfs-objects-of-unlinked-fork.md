# After a restore under 0.2.0, reusing a lost name deletes the Git LFS objects of its fork (open)

- **Found by** a tester of the fixes (a model). The download failed on 0.2.0 too.
- **Symptom.** A backup lacks the log of a name, but has that of its fork or rename target. 0.2.0 serves and sweeps the restored bucket. Once the name is created again, collection deletes the Git LFS objects that the other repository inherited.
- **Cause.** The [check for forks without a pin](bug-reused-name-deletes-lfs-objects-of-deleted-fork.md) follows links. 0.2.0 writes none, and deletes the announcement that makes a sweep check the fork's pin.
- **Not tried.** No fix was attempted. Only a read of every log could find the fork.
- **Prevention.** This release's `packlog gc NAME`, on the fork or rename target, copies its objects. It must run before the lost name is created again.
- **Tests.** `TestReuseOfALostNameKeepsTheLargeObjectsOfAnUnlinkedDescendant` is expected to fail, and `TestCollectionOfAnUnlinkedDescendantProtectsItsLargeObjects` checks the prevention. Both imitate the sweeps of 0.2.0.
