# The record of an unfinished purge blocked every later purge of its name

**Found by** an independent model test of maintenance.

**Symptom.** The purge of a fork exited with 4, because its source kept a branch. After the fork was deleted, its purge, that of a new repository with its name, and `namespace purge` still did.

**Cause.** The IDs of the record were added after the objects of the source had been excluded.

**Fix.** They pass through the same exclusions, and the new record replaces the earlier ones.

**Test.** `TestUnfinishedPurgeOfAForkDoesNotOutliveTheFork`.

**Cost.** None.
