# Compaction falls behind a sustained load (open for latency)

**Found by** [the mixed workload](../mixed-workload.md). Above the speed of one repack, unoptimized bytes grow without bound. Near the limit of the CPU, push latency does.

**Cause.** Pushes arrive faster than the work that they cause can be done. Both attempts at back-pressure let a push wait, before it is read, until compaction has caught up or a limit has passed.

## Unoptimized bytes

150 pushes at three times the speed of a repack; a push waits while 2 MiB are unoptimized.

| Limit on the wait | Unoptimized share at the end | Slowest push |
|---|---:|---:|
| No wait | 84% | 0.15 s |
| 10 s | 84% | 14 s |
| 60 s | 84% | 65 s |
| 1 h | 30% | 1 h |

A bounded delay shifts the arrivals, and leaves their rate. Bytes that arrive faster than they are repacked must pile up either in the repository or in waiting pushes, and a push that waits past its client's timeout is refused.
So only a faster repack can fix this.

## Latency near the limit of the CPU

180 pushes that use 95% of one core; a push waits while 24 packs are live.

| Variant | Slowest push in each third, s | Live packs, peak |
|---|---|---:|
| Unchanged | 1.0, 4.1, 7.2 | 49 |
| Back-pressure for up to 10 s | 1.0, 10.9, 8.9 | 36 |
| For up to 1 h | 1.0, 12.9, 9.5 | 39 |
| No pack merges | 0.3, 0.2, 0.2 | 180 |
| Merges of 64 packs, instead of 8 | 0.3, 0.4, 0.4 | 65 |

Back-pressure only moves the wait. The last two pass, but only because the model omits the work per live pack, which is the measured cause with real processes. Merges of 64 also leave up to 63 packs
of each class on a quiet repository: `TestInstancesDoNotRepeatMerges` had 52 live packs against its limit of 8, and three other tests of merges failed.

**Cost.** None, since nothing was changed.

**Test.** `TestPushLatencyStaysBoundedNearTheCPULimit`, an expected failure. [Promotions](../promotions.md) have since ended the need to repack every pushed byte during the load.
