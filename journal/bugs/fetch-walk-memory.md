# A fetch reserved at most 48 MiB, whatever it walked

- **Found by** a model that read the code. A walk of 100,000 commits retains 300 bytes for each; an instance's peak was not measured.
- **Cause.** The reservation depended only on the size of the packs. A deepening or a distant `have` reads up to the whole history.
- **Fix.** A walk reports its commit count, and the fetch grows its reservation by 400 bytes for each beyond 4,096. If that is not free, it drops
  its commits, waits for four times as much, and walks again. Waiting inside the walk was rejected: the planner holds a permit and a claim that other holders of memory wait for.
  The merge base of a comparison, and the fast-forward check of a push, start again with four times the memory whenever they exceed it.
- **Test.** `TestLongWalkWaitsForItsMemory`, `TestWalkReservesMemoryForItsCommits`.
- **Cost.** Under contention a long walk starts again a few times. One that needs more than half of `--memory-limit` is refused with both sizes.
