# The copy of a push that had followed a rename was rejected

**Found by** the second record tester (a model). No release had this bug.

**Symptom.** A keyed push to an old URL was applied under the new name. After a deletion, reuse or further rename of either name, its copy got `ng`.

**Cause.** The old name records its redirect as the key's rejection before the push follows it. Without a successor, that was replayed as final.

**Fix.** For a keyed push that cannot follow it, a redirect's verdict means an unknown outcome. It is now also recorded for a thin pack, which the old
name cannot index. After a further rename, the [search of former names](rename-forgets-idempotency-keys.md) finds the first copy.

**Test.** `TestCopyOfAPushThatFollowedARenameIsNeverRejected`, `TestOldNameRecordsAKeyedPushWhosePackItCannotIndex`.

**Cost.** Two round trips for a keyed thin push to an old URL.
