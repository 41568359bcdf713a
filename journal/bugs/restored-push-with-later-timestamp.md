# A restored push of 0.2.0 was committed if its timestamp followed an instance's start

**Found by** the developers (models), from the code. A branch then named objects of slots that the backup lacked.

**Cause.** Uploads of 0.2.0 have no [anchor](restore-commits-dependent-push.md), so only the start time kept their pushes out.

**Fix.** When an instance first meets such an upload in a repository, it lists all undecided uploads, in every shard, and adopts none of those that lack an anchor. A live author takes over, or announces its push again after 16 slots.
Deletions, renames, forks and prunings of 0.2.0 now use the same set. They used the highest listed base, under which one restored upload would have excluded live pushes for any number of slots.

**Exception.** With `group` or `backoff`, a window has 4,096 slots, and its author would starve. Such a push is adopted if its timestamp is between that of its base slot and the current time.
A restore that ends before the first push passes that test only if the store dates its objects in the future, and that time arrives while the window is open.

**Test.** `TestCombinerSkipsARestoredPushOfAnEarlierReleaseWithAFutureTimestamp`, `TestCombinerAdoptsThePushesOfALiveInstanceOfAnEarlierRelease`.

**Cost.** Only beside 0.2.0: 4 LISTs per repository and combiner, and one delay. With real processes, 3 new instances, 2 of 0.2.0 and 18 clients,
the slowest push on 0.2.0 took 1.49 s instead of 0.42 s, and the median 0.25 s instead of 0.24 s (one run each).
