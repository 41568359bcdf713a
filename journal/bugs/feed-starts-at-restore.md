# The default feed of a restored repository omitted its history

- **Found by:** a tester (a model).
- **Symptom:** Without `after` the feed began at the restore, whereas `after=0` also gave the earlier events of the same repository.
- **Cause:** The default was `CreatedSlot`, which a restore changes.
- **Fix:** The default is slot 0, from which `ReadPage` skips former repositories.
- **Test:** `TestFeedOfARestoredRepositoryStartsAtItsCreation`.
