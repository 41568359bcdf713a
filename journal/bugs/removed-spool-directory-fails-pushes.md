# Pushes failed after the spool directory was removed

- **Found by** the operator tester (a model).
- **Symptom.** Every push that needed a temporary file failed until a restart.
- **Cause.** The directory always looks empty to a cleaner, and was created only at start-up.
- **Fix.** `tempfile.CreateUnlinked` creates it, for spools and for the disk cache.
- **Test.** `TestSpoolReturnsEachRangeAndCreatesItsDirectory`.
- **Cost.** One `stat` for each file.
