# `gc --grace 0s` without a name never ended

**Found by** an independent model test of maintenance.

**Symptom.** With more markers than one page, the command collected the same repositories again and again.

**Cause.** A period below the default makes every marker due, and each visit wrote a new one after the cursor.

**Fix.** The command skips a repository that it has visited if all its markers are newer than the command.

**Test.** `TestCollectionOfActiveRepositoriesSkipsItsOwnMarkers`.

**Cost.** It keeps the visited names in memory.
