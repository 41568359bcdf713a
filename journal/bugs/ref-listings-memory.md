# Ref listings of cold repositories exceeded the memory limit

- **Found by** the stress tester (a model).
- **Symptom.** Advertisements of 120 forks with 100,000 refs each took an instance with a limit of 512 MiB to about 880 MiB.
- **Cause.** A listing reserved nothing, and the state cache kept every repository that was opened in the last second, whatever its size.
- **Fix.** Every listing goes through `advertise.Cache.BuildResponse`, which reserves memory for the blocks that it must load and the lines that are not cached,
  if those exceed 128 KiB. While the client reads, the charge moves to the memory of waiting requests. Such a listing also evicts states beyond twice the cache's size.
- **Test.** `TestLargeListingWaitsForMemoryBeforeItLoadsOrEncodesRefs`, `TestListingOfStalledClientIsChargedAsWaitingMemory`, `TestBurstOfListingsDoesNotAccumulateStates`.
- **What failed.** The eviction first spared repositories with push traffic, and a push advertisement counts as that. The reproduction passed anyway on a loaded machine; the test did not.
  600 forks of 16,000 refs, which a checkpoint holds itself, then still reached 593 MiB. That was [fixed later](cold-states-memory.md).
- **Cost.** A cached listing looks each run up twice. A working set of states above twice `--state-cache-size` is loaded again for each request.
