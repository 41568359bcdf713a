# Ten times the burst

## Problem

`packlog-bench burst-clones --pushes 3000 --throttle --instances 100 --clones 1000` had a push p99 of 623-754 ms, against 466 in release 0.4.0.
The runs below use `--clones 300 --clone-window 3s`, which is the same load while the pushes last, on 32 quiet cores with seeds 1-3.

| Code | Push p50 | p99 | Throttled reads |
|---|---|---|---|
| 0.4.0 | 350, 329, 322 | 481, 458, 447 | |
| 0.5.0; the host withheld CPU time from its first run | 2,450, 397, 401 | 3,490, 661, 631 | |
| `6fbc45b3` | not recorded | 623-754 in an earlier series | 1,287, 1,138, 639 |
| **With the changes below** | 386, 351, 350 | **555, 487, 481** | 0, 0, 0 |

So the regression precedes 0.5.0. The traces show its cause. From 250 to 500 ms, no slot is paced yet, and each instance sends 50 reads for 3 slots: 20,000 a second in all. That uses up the prefix's allowance at about 550 ms.
Every instance is then rate limited for a minute, with syncs 2 R apart, although the paced log has only 2,700 reads a second. The advertisement's median rises from 90 to 130-150 ms.
The quota is a cliff, so no bisection was made: any of the reads that 0.5.0 added may have passed it.

## Options

`burstmodel` with 1,500 pushes in 1 s on 100 cold nodes has no quota and no CPU time. The *debt* is the peak of the log's reads beyond 5,500 a second; the fault proxy admits 5,500. Each row is alone, over 3 seeds, and on top of the first change.

| Change | p99, ms | Debt | Kept |
|---|--:|--:|---|
| None, over 8 seeds | 448 | 4,800 | |
| **A sync of a paced log reads the last slot beside its probe if no slot is due,** not after it | 408 | 4,850 | Yes |
| **The request with the pack starts no sync beside a busy combiner** | 404 | 4,340 | Yes |
| **Nor does its upload look ahead** | 408 | 4,680 | Yes |
| Each sync in flight delays the next by 0.4 R | 406 | 3,930 | No: it cost the main job 20 ms |
| Syncs 0.75 R apart after large slots | 406 | 4,270 | No: cold instances have seen none |
| Background syncs 1.5 R apart, not 0.5 | 428 | 3,730 | No |
| Fewer probes per sync | 427 | 4,460 | No |
| The last slot is read only after a probe that finds none, also on an unpaced log | 407 | 4,700 | No |
| **The kept rows, and a third overlapping sync starts 1 R after the second** | 418 | **3,340** | Yes |

**That last rule first applied at all times.** At 200 pushes a second on 40 nodes, it raised the model's p99 from 312 to 334 ms, and a depth-1 clone's median from 202 to 236.
Syncs 1 R apart after large slots instead were as good in the model, but real runs took 573, 575 and 602 ms: the first slots are late there, so cold instances need the rule before they have seen one.
It now applies for 12 R after an instance was cold, and while the log has about 450 pushes a second or more. Both hold throughout this workload. The real figures are those of the unconditional rule.

A paced log now also has its two syncs per slot again 8 R after the last throttled probe. No run above was throttled, so that gain was not measured.

Two changes of the pacing were faster in this workload, and were rejected for the larger ones. The model is `commitload`, with 200 instances and the profile `aws`.

| Change | This workload | Price |
|---|---|---|
| Slots 1.5 R apart, not 2 | Real runs, with a lead of 1.2: 527, 472, 480 | At 2,500 pushes a second, 5,000 reads a second instead of 4,400 |
| The listing starts 1.25 listing latencies before its slot, not 1.5 | 3 ms in the model | At 7,500 a second, a p99 of 622 ms instead of 510: slots no longer wait for all ranges |

**A wrong guess** was that pacing should start earlier. From 100 uploads on instead of 400, it added 20 ms to the p99.

## What remains

The median run misses 470 ms by 17, and [that of the full command](time-table.md#with-fewer-syncs-at-the-onset) by 19. [A patch](large-bursts.patch) to `fcc9a821` has the rejected options. Paced slots are 135-145 ms apart, and a push waits 70 ms for the listing and 60-75 for the slot. The machine is two thirds busy. A combiner does not know how many instances read its slots, so 100 get the interval that 200 need.

**On 1,000 instances,** the same burst with the quota has a p50 of 3.4 s and a p99 of 11 s in `commitload`, and 24 of its 39 reads per push are throttled. A prototype in which an overloaded combiner paces its slots 330 ms apart had 1.3 and 7.6 s.
It was not kept: its signal is any throttled or stalled read of the process, so random throttling would double the latency of every busy repository. It needs a signal of the log's own, and followers whose timeouts allow for that interval.
