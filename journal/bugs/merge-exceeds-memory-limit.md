# A merge of many sources exceeded the memory limit

- **Found by:** the api tester (a model).
- **Symptom:** 256 sources that were 20,000 commits behind took over 1 GiB with a limit of 512 MiB.
- **Cause:** The prefetch ran 256 searches for merge bases at once, each with its own uncharged commit graph. The account also believed that
  it held the whole of a reservation that had been reduced.
- **Fix:** One walk estimates the bases of all sources, and only the tree merges run concurrently. The graph is charged after each search,
  and a charge above the limit of a request refuses the merge.
- **Test:** `TestPrefetchWalksTheHistoryOnceForAllSources`, `TestChargeAboveTheLimitOfARequestIsRefused`.
