# A killed import left a copy of its bundle on disk

**Found by** its author (a model).

**Cause.** Git indexes a large bundle in a temporary repository, which cannot be unlinked in advance as a spool is.

**Fix.** The import holds a lock on that directory. The next import of a large bundle removes the unlocked ones.

**Test.** `TestImportRemovesOnlyTheDirectoryOfAKilledBundleImport`.
