# Commits to a large directory exceeded the memory limit

- **Found by:** the api tester (a model).
- **Symptom:** 64 one-file commits to a directory of 200,000 files took 1.3 GiB with a limit of 512 MiB.
- **Cause:** A small body reserved at most 8 MiB, whatever it rewrote.
- **Fix:** The builder charges each directory before it reads it, and each node of its trie of paths. Past its allowance it discards both,
  waits for a larger reservation and starts again.
- **Test:** `TestRewrittenDirectoriesCountTowardsTheMemoryOfACommit`.
