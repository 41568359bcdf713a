# Keyed pushes never ended after a repository returned to a name

**Found by** the third record tester (a model). No release had this bug.

**Symptom.** 4 of 30 pushes got no verdict, while their instance sent 200 GETs a second.

**Cause.** The [search of former names](rename-forgets-idempotency-keys.md) had one shared scan. Pushes on the cached and the fresh state started from different renames,
and each replaced the other's scan after every batch.

**Fix.** A request keeps the scan with which it started.

**Test.** `TestSearchesFromDifferentRenamesBothEnd`.

**Cost.** None.
