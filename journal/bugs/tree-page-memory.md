# One page of a recursive tree exceeded the memory limit

- **Found by:** the stress tester (a model).
- **Symptom:** `limit=1` on 400 levels of 5,000 directories each took more than 2 GiB.
- **Cause:** The walk held every sibling of every level, each with its full path. `changes` and `diff` share it.
- **Fix:** Each level holds a batch of names, which starts at 64 and grows with the number visited.
- **Test:** `TestRecursivePageHoldsOnlyTheDirectoriesNearItsFiles`.
- **Cost:** A directory is scanned again for each batch.
