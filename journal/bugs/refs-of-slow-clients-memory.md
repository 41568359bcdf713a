# Slow clients of many repositories exceeded the memory limit

- **Found by** the developer (a model) who fixed [the blocked cold reads](event-streams-block-cold-reads.md).
- **Symptom.** 400 stalled clones of 400 forks with 14,000 refs each took an instance with a limit of 256 MiB to 326 MiB.
- **Cause.** A request keeps its repository's refs in memory, also after the cache has evicted them. Nothing counted those.
- **Fix.** The refs of every large repository with a running request are charged to a share of half of the limit, which is separate from that for loads.
  The charge never waits or fails. The load of one more large state waits for room. Event streams stop at 9/32 of the limit, so they alone block no load.
  The same clones now all pass, with a peak of 237 MiB.
- **What failed.** Charging each repository all of its refs. A tester of changes (a model) blocked the cold reads of a namespace for good, with 8 idle streams on repositories of 250,000 refs.
  A few that are always busy would do the same. A fixed cap of 2 MiB left all refs above about 30,000 uncounted.
- **The next rule.** A repository was charged its refs and Git LFS entries, up to 1/32 of the limit, and at once after a listing has loaded them. So only 14 or more could block a namespace's loads.
  A stream is admitted again whenever its state has grown by a quarter, and ends if it is refused.
- **The rule now.** The cap is an eighth of the limit. The part above 1/32 counts only within the namespace's share, so it blocks no other namespace. And a ref table marks a state as large:
  once its newest slots were small, such a repository had been loaded without any wait. With stalled clones of 16 forks of 490,000 refs at 256 MiB, the peak was 367 MiB, and another namespace's listing hung.
  Now the eighth fork waits, the peak is 233 MiB, and that listing takes 0.1 s. One run each.
- **Still open.** The part of a state above an eighth stays uncharged, or two huge repositories that are always busy would block their namespace for good. `TestRefsAboveAnEighthOfTheMemoryLimitStayWithinIt` is expected to fail.
- **Rejected.** Dropping the state before each wait for a client. A paused response, a negotiation and an idle SSH session still need theirs, so a bound is needed anyway.
  Unloading the blocks of a state in use, by reading: states share them, and a view that finds one unloaded panics.
- **Test.** `TestRefsOfSlowClientsStayWithinTheMemoryLimit`, `TestStateWithARefTableAndSmallSlotsWaitsForMemory`, `TestResizeWithinShareLeavesRoomForOtherNamespaces`, `TestLongRequestBlocksNoLoad`, `TestColdReadWaitsWhileRefsInUseExceedTheirShare`.
- **Cost.** In that overload, a read of another uncached repository with over 1,000 refs waits, and an HTTP fetch gets 503 after 50 s. One namespace leaves an eighth of the share to the others.
  Each repository with a running request has a timer.
  With huge states, that wait begins at 4 repositories in place of 14, and the refusal of event streams at 3 in place of 9.
