# Open: a push on a partitioned instance can revert a rollback

**Found by.** The fifth tester of changes (a model).

**Symptom.** A partition stalls a push's body and its instance's store requests, and the connection stays open. The push is repeated and rolled back
elsewhere, and then applies.

**Cause.** The preconditions are fixed at the first head that the instance reads, however late that is.

**Fix.** None.

**Test.** `TestPushOnAPartitionedInstanceDoesNotUndoARollback`, an expected failure.

**Rejected or wrong.** Not built: falling back to the cached head if the read is late. It would close the window, but fail an uncontended large push,
after its upload, whenever a cold instance reads the log slowly.
