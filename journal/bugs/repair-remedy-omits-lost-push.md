# The remedy for a reused slot number did not name the lost push

**Found by** a developer (a model), who followed the printed remedy on real processes.

**How it showed.** The store lost slot 2, a conflicting commit reused its number, and slot 3 followed the lost one. `repair` said to delete slot 3 and repeat its push. It never mentioned the acknowledged push of the lost slot 2, so nobody repeated that.

**Cause.** The error listed only the operations of the slots to delete.

**Fix.** It also says that the lost slot's operations must be repeated, and lists those that a rebuild of that slot from the uploads yields. They may include one that was never acknowledged.

**Test.** `TestHistoryConflictNamesEveryPushThatItsRemedyDrops`.

**Cost.** One more replay of the log before that error.
