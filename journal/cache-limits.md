# Cache limits, and the memory beyond them

## Question

Every cache has a limit, but none had been measured under pressure. `packlog-bench caches` gives one instance a working set of several
times each limit, and samples the caches' sizes, the open files of the cache directory and the peak resident size. The floor is the
caches, plus 30 MiB of process, plus 64 MiB of [headroom](server-runtime.md), plus what each request in flight needs.

## The caches

24 repositories of 19 MB, 96 clients that push and clone, three runs on b53c549:

| Cache | Limit, MiB | Peak, MiB |
|---|---:|---|
| Memory | 128 | 112.5, 112.9, 113.0 |
| Files of the disk cache | 256 | 255.9, 255.3, 256.0 |
| State | 2 | 4.2 in each, and 1.9 three seconds after the traffic |

In a run with 32 repositories, the advertisement cache peaked at its limit and the result cache at 45% of it.

The state cache did not enforce its limit. It checked only when every 16th repository was added, which is before that repository's state
is loaded. So fifteen states of any size stayed, and growth was never seen. It now measures all states once a second and evicts the least
recently opened. Two exceptions remain. A state that was opened in the last second stays, because its requests hold it anyway: that is
the peak above, where every repository is always in use. And one state that alone exceeds the limit stays, or each request would load it again.

## Repositories in use

The state cache evicts no repository that has requests or pushes, and a loaded block of refs stayed for as long as its state. One instance with `--memory-limit 256MiB`
served 28 forks of 300,000 refs, 17 MB each. Two clients kept each fork in use, while four others listed all refs of one fork after another. One run per cell, on a shared machine:

| The forks are in use by | Before: peak resident MiB; seconds for the listings | After |
|---|---|---|
| Nothing | 186; 6 | |
| API reads | 230; 20 | 216-245; 8-18 |
| Pushes | 246; 35 | 246; 7 |
| Stalled pushes | 245; 8 | 242-244; 7-12 |
| Event streams from `now` | 418; 28, with the first version of the change | 246-250; 9-12 |

Above four times its size, the cache now replaces such a state by an equal one without the loaded blocks. Running requests keep the old state, which stays charged until they have ended.
Unloading in place was rejected: every reader of all refs would have to pin its blocks. The first version freed nothing under event streams, because the log's guard held the last state too.

The changed refs of a state also accumulated for as long as it was in use, at 176 bytes each: by arithmetic 158 MB an hour at 250 new branches a second.
While the cache is over its size, a state with 32,768 of them is now reloaded from the newest ref table.

**Not fixed:** a slot is decoded whole. The creation of one such fork takes over 200 MB, and the instance reached 367 MiB while it wrote them, 549-644 MiB while streams replayed them,
and 310-469 MiB in other runs with pushes. In both heap profiles of those, it was reading such slots to compare the anchor of an upload.

## Chunks that requests pin

A request pins up to 64 MiB of the chunks that it used last, also those that the cache has evicted. For a clone, most of that has already
been sent. `caches --shape large --repositories 4 --concurrency 32 --duration 8s`, with 128 MiB of memory cache and repositories of 142 MB.
Seeds 1 to 3; the first two rows alternated, and then the last two:

| Pack writer | Peak resident MiB | Full clones a second |
|---|---|---|
| Before | 692, 777, 728 | 13.4, 13.1, 11.8 |
| Unpins behind itself; all writers share 64 MiB of loading ahead, at least 4 MiB each | 351, 410, 370 | 7.5, 7.4, 7.3 |
| The same with at least 8 MiB each | 413, 412, 453 | 9.7, 10.2, 9.1 |
| **Unpins behind itself; 16 MiB each, as before** | 430, 498, 499 | 12.5, 13.2, 12.5 |

The wrong guess was that 32 writers would keep the store busy whatever each loads ahead. But each is bound by its own round trips.
The shared budget (b53c549) was removed again. On repositories of 19 MB, which fit in one writer's 16 MiB and window, it had lowered the peak
of 96 clients only from 741, 783 and 709 MiB to 694, 659 and 656, and raised the median full clone from 558, 511 and 459 ms to 666, 592 and 581.

The reader that had planned a clone stayed reachable while the response was paused or queued, and so had no reservation. In `noisy --loads all --scale 0.25 --memory-mib 512`, 60 of them pinned 5 MB each.
Releasing it before the write lowered the peak from 472-503 MiB in four runs to 304 in one. Two wrong guesses were the collector's new headroom, with 472 MiB before it and 474 after, and the pack writer's own pins.
No test covers this: one with a small repository passed without the fix too.

So the resident size is bounded by the caches plus up to about 20 MiB for each clone in flight, and not by the caches alone.

A clone of a 1,000 MiB file still passes through the memory cache and peaks at 600 MiB. Bypassing the cache would lower that, but the
disk cache takes only what memory evicts, so every later clone would read the store again.

## Compaction

`--maintenance-memory` limits the live data of merges. The process held up to twice that, and `gc` added a pack cache of 512 MiB whatever the limit.
`gc` now uses the server's headroom rule, and a cache of a quarter of the limit. One repack of 400,000 objects and 142 MB on four threads:

| Limit | Peak resident MiB before | After | CPU seconds before | After |
|---|---|---|---|---|
| 512 MiB, alternating | 541, 587, 580 | 359, 348, 349 | 19.2, 19.9, 19.3 | 20.0, 21.0, 19.4 |
| 2 GiB, one run | 731 | 493 | 20.4 | 19.3 |
| 256 MiB, one run; the pack is only copied | 550 | 272 | 13.2 | 13.6 |
