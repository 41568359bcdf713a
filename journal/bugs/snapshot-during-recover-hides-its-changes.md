# A snapshot during `recover` hid the rest of its changes from later snapshots

**Found by** an independent model test of backups, by reading.

**How it showed.** A scheduled `create` read a log after `recover` had stored its head marker, and before it changed the slots. Later snapshots kept that log until its next change: they had discarded slots, or lacked appended ones.

**Cause.** The marker precedes the changes, so that a crash cannot lose it. Unless an upload was deleted too, nothing followed them.

**Fix.** `recover` also stores an empty upload before the changes, and deletes it after them. After a crash, the next run deletes it as garbage.

**Cost.** One PUT and one DELETE for each changed name.

**Test.** `TestSnapshotAfterARecoveryHasItsChangesAlthoughAnotherRanDuringIt` takes the snapshot before each write, with and without a kill there.
