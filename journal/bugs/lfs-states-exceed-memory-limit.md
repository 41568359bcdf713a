# States with many Git LFS objects exceeded the memory limit

- **Found by** the fourth tester of growth (a model).
- **Symptom.** With 100 forks of 30,000 Git LFS objects and a limit of 256 MiB, one page of the repository list took an instance to
  595 MiB, and an advertisement of each fork to 431 MiB.
- **Cause.** Only the ref count decided whether a state was evicted before the periodic trim. The list also loaded 100 states at once, without admission.
- **Fix.** `isLargeState` counts both kinds of entry. The list admits each name as a read does. After 25 s it ends the page with a
  cursor, and the first name of a page never waits, so a list is never refused for memory and always advances. A repository whose
  request awaits its load is not evicted. The two loads now peak at 163 and 151 MiB (one run).
- **What was undone.** Reserving four times the stored size for a queued load gave 137 and 126 MiB. But the first loads of a burst are
  admitted before their size is known, so it bounds no peak. It also shrinks the concurrency of a queue in which a fetch gets 503 after 50 s.
- **Second fix.** That reservation is back, and only one load per 256 MiB of the limit now starts before its size is known. Concurrent reads of 16 uncached repositories
  with 250,000 objects each took 240 MiB in place of 657, and 4.6 s in place of 5.9. With 120,000 objects: 183 MiB in place of 240, but 3.3 s in place of 0.9. One run each.
- **Its regression.** A tester of changes (a model) throttled a load that had reserved 3/4 of the share, and another tenant's load waited 21 s. A load now starts if 4 MiB are free, and takes as much more as its namespace may.
  The peak stayed at 236 to 242 MiB in three runs.
- **Still open.** That one load reserves 4 MiB whatever its size, and a write's load nothing. Knowing the size takes a listing before every cold read. `TestLoadReservesMemoryForAllLFSEntries` is expected to fail. After the load, [its entries are charged](refs-of-slow-clients-memory.md).
- **Two failed attempts**, on real processes with a limit of 256 MiB and 16 uncached repositories of 250,000 objects, two runs each. Concurrent reads peaked at 230 and 240 MiB, and concurrent changes of settings at 1,268 and 1,287 MiB in 3.5 s.
  The first charged every load, also a write's, four times the size of each object that it had read, before decoding. That satisfied the test above, but the peaks were 239 and 240, and 1,030 and 1,390 MiB: the writes still all ran at once.
  The second also let writes wait as reads do. They then peaked at 894 and 879 MiB and took 15.5 s, so most would count as late writes, which a concurrent change refuses. What holds the rest was not profiled. Both were reverted.
  `TestLoadOfAWriteReservesMemory` is expected to fail.
- **Test.** `TestStalledLoadsOfOneNamespaceDelayNoLoadOfAnother`, `TestConcurrentLoadsAreAdmittedByTheirStoredSize`, `TestStatesWithManyLFSObjectsAreEvictedAfterTheirRequests`, `TestListWaitsForMemoryAndThenEndsItsPage`,
  `TestRepositoryIsNotEvictedBetweenItsAdmissionAndItsLoad`.
- **Cost.** One more LIST and round trip for each uncached name of a page, beyond about 24 per GiB of the limit. Large states load
  that many at a time. States with many Git LFS objects are loaded again more often once they exceed twice `--state-cache-size`.
  Since the second fix, every cold read beyond 4 concurrent ones per GiB, in place of 24, takes that LIST.
