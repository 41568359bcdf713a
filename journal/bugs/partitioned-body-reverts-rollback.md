# A push on a partitioned instance reverted a rollback

**Found by.** The fifth tester of changes (a model).

**Symptom.** A partition stalled a push's body and its instance's store requests, and the connection stayed open. The push was repeated and rolled back
elsewhere, and then applied.

**Cause.** The preconditions were fixed at the first head that the instance read, however late that was.

**Fix.** If that head comes over 2 s after the arrival, the instance searches the slots that it did not know then. If the repository has the push's commit and one
of its refs left its old value there, the push observes the slot before that, and fails with "nothing was changed".

**Limits.** The search ends at slots that are stamped 2 minutes before the arrival, which is twice the difference that instances' clocks can have. A repetition and
rollback within the first 2 s needed [another fix](early-rollback-is-undone.md).

**Test.** `TestPushOnAPartitionedInstanceDoesNotUndoARollback`.

**Rejected or wrong.** Always falling back to the cached head would fail every push on a cold instance that reads the log slowly.

**Cost.** Only after such a stall: up to 2 minutes of slots are read, and a deliberate repetition of a push from [about the last 2 s](stall-check-refuses-valid-writes.md) fails cleanly.
