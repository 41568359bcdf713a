# A stalled cache disk stopped every pack read

- **Found by** the core tester (a model).
- **Symptom.** While one write took 30 s, clones and pushes of unrelated repositories got no response.
- **Cause.** The lock of the cache's index was held during file I/O, and every load took it first.
- **Fix.** No read or write holds that lock. A read counts as a miss after 1 s, and no other is started until it returns.
- **Test.** `TestStalledDiskCostsOnlyRequests`.
- **Cost.** One goroutine for each read from the disk cache.
