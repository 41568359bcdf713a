# Reads at the quota of a bucket

## Problem

200 pushes a second to 30 repositories sent 30 reads each, and one partition of S3 admits 27.5. When the store began to throttle, the p99 rose from 0.6 s to 4.5-7 s.

A trace showed the sequence. Retries lengthened each wait, and followers probe for as long as they wait, so the throttled share reached 40% for a second.
That started [admission control](store-overload.md) on some instances, at one request in 4 s. Their advertisements then waited for 9 s beside an idle store.

Each request was attributed to its call stack in `burstmodel`, with `GODEBUG=tracebackancestors=5`. That run had 29.4 reads per push:

| Cause | Reads per push |
|---|--:|
| A follower's probes, half of which find nothing | 10.5 |
| Two syncs: listings, tails and gaps | 4.8 |
| A cold instance: the latest checkpoint, two hints, and a probe of slot 1 | 3.5 |
| Checks for lost and damaged slots | 3.6 |
| Early probes after the tail, and the look-ahead | 2.7 |
| Objects | 2.6 |
| Listings of uploads | 1.5 |

## Options without throttling

Each alone. The first model is that one, with 8 seeds. The second is `commitload`, which has no objects or hints, with 3-4 seeds. Errors of a p99 are 3-12 ms.

| Option | Reads per push | p99, ms | Kept |
|---|--:|--:|---|
| None, first model | 29.4 | 513 | |
| The [baseline](baseline-listing.md) | 29.8 | 500 | Yes |
| No early probes | 27.9 | 510 | No: the burst's p99 rose from 348 to 353 |
| Probes at least 0.5 R apart, not 0.25 | 28.0 | 511 | No: 357 |
| No repeated probe | 24.2 | 527 | Only while throttled |
| No look-ahead | 29.1 | 519 | Only while throttled |
| Evidence counts from the arrival of the push, not from its upload | 28.5 | 510 | No: it lengthens the time in which a silent loss goes unnoticed |
| None, second model | 21.9 | 474 | |
| **A cold instance keeps the whole tail** | 21.8 | **453** | Yes |
| **One probe ahead of a combiner with few uploads** | **20.3** | 477 | Yes |
| Only the next slot's probe is repeated | 20.4 | 484 | No |
| The whole tail, and no speculative read at all | 15.1 | 493 | Only while throttled |

**The tail.** A cold instance cached only the slots after its checkpoint, so the next tail that it wrote began there. A reader behind that first confirmed its last slot and then read the gap: three round trips. Those were the slowest pushes.

**Why not always omit the speculative reads?** That would give about 23 reads per push in all, and add 35 ms to the p99 whether or not the quota is near.

## Options at the quota

The second model, with a quota that the unthrottled load exceeds by about 12%.

| Option | p99 | Throttled reads per push |
|---|--:|--:|
| The whole tail, and a short backlog may use the tokens of new requests | 7.1 s | 3.2 |
| **For 10 s after any throttled read, the process omits repeated and speculative probes, early probes, the look-ahead and the baseline** | **0.50 s** | 0.17 |

The signal belongs to the process and not to a log, because the quota may be the bucket's, and an instance sees too few reads of one repository.
A small read that takes over 1 s counts too: after a stall of 2 s, that saves $1 per million pushes in `commitload`.
A store that throttles 1% of the reads at random therefore keeps the process in that mode, which costs a follower up to 40 ms.

**The cliff has moved, and is not gone.** At 1.23 times the quota, two of three seeds had a p99 below 0.8 s, and the third 10 s. Before, such loads took 14-20 s. At 1.4 times the quota, these failed:

| Attempt | Result |
|---|---|
| No admission control | Congestion collapse: 47 reads per push, and a p90 of 8 s |
| A backlog of up to three entries is admitted after 1 s | p90 4.6 s, p99 14 s |
| No retry of a probe that nobody awaits; one read of each slot in flight | With both, the p99 stayed at 6 s. The second alone saved 0.4 throttled reads per push. |

Admission control serves the newest requests first, so a real overload still gives a few requests a long wait. Each of 200 instances sees about 20 reads a second, which is too few to control a rate precisely.

## Results

32 idle cores, three runs each, in turn.

| Workload | Before | After |
|---|---|---|
| `busy --throttle-bucket --shape small`: p99 in ms | 612, 642, 562 | 540, 533, 519 |
| The same: GETs and LISTs per push | 30.2, 30.3, 29.6 | 28.1, 27.9, 27.9 |
| The same load from another generator, which exceeded the quota: p99 in ms | 800, 6,900, 7,100, on another day | 529, 540, 543 |

The aims of 500 ms and 22 reads are missed, and they conflict: the 5 reads that can be omitted are those that save time.
The slowest pushes meet a cold or stale instance twice, and then a combiner that lists only every 1.8 R.
