# 2,500 pushes a second on 200 instances

## Problem

On [separate machines](separate-machines.md), `sustained --throttle --rates 2500 --agents 5000` had a p99 of 4.9, 1.7 and 2.4 s, for an aim of 990 ms.
The p99 followed the number of live packs, so merges seemed to lag. That guess explained little. The request logs and a trace of the proxies showed:

- Slots were 240-300 ms apart, because the interval grows with the uploads in the window, which grow with the interval.
- The whole log stalled for 1-3 s, in the worst run about every 12 s, which is the period of the merges of 64 slots.
- One push in 700 searched the merged packs, with up to 194 GETs and 20 MB, and more as the run went on.

## Roofline

The log's prefix admits 5,500 reads a second, or 27 per instance. Each advertisement needs one read that finds no slot, and each instance
reads each slot: 2,500 + 200 / 0.18 = 3,600. One more read per push, or each slot read three times, exceeds the quota.

## Changes

The model is `internal/dev/commitload` with 200 instances, the quota also on the log, 73 ms per request, and time per listed key and per byte of a slot.
That variant takes minutes and is not in the source tree. Each figure is from one run, and covers the pushes that started in one second.

| Change | Measure | Before | After |
|---|---|---|---|
| A lower limit of the slot interval (300 to 150 ms) | model: p99 from the sixth second on | 752-984 ms | 643-646 ms |
| Count due slots from the last sync once one is late; a takeover slot stays paced | model, listings stall for 1 s: throttled reads; worst p99 | 26,720; 3,327 ms | 0; 1,749 ms |
| No sync for an upload on a paced log | model: probes of absent slots a second | 3,500-3,800 | 2,550-2,820 |
| A merge names its inputs without their manifests | bytes per input | about 330 | under 40 |
| A checkpoint every 24 slots from 1,024 live packs on; readers replay that far | trace: seconds between two of 2-2.5 MB | 2.4 | 4.3 |
| Remember 20 pushes per ref, up to 114,688, instead of 65,536 | pushes with an older base, by arithmetic | 0.19% | 0.001% |
| Background uploads send 2 parts at once instead of 8 | not measured; that large uploads began the stalls is an inference | | |

The limit is now 180 ms, which saves 220 reads a second against 150. The second row includes the first.

## Failed: the first trial stayed at the quota

On 25 machines that code, without the third row, fell to 1,100 pushes a second. The start of the load reached the quota, and the reads stayed there for the whole run:
each second 3,000 found a slot, 2,400 found none and 3,000-5,000 were throttled. The model had missed it because its start was too gentle. With 2,000
more pushes in the first 200 ms it gave the same three figures, and a p50 of 2 s.

Throttling sustained itself. A retried probe finds the slot that it should have shown absent, so its sync tries 2 and then 6 more. Every sync
has its own probe, and those were still retried 10 s after another had supplied the slot.

| After a throttled probe | Model: p99 from the third second on | Reads a second |
|---|---|---|
| Nothing | 2.9-4.1 s | the quota, and 5,000-7,000 throttled |
| For 20 s: one read per slot in flight, narrow attempts, no hedge, no obsolete retry | 1,110-1,346 ms | 3,500-3,800 |
| **The same, but shared reads and narrow attempts only for 8 R** | 755-808 ms | 4,800-4,900 |

A sync that joins a read in flight must send another, so sharing costs a round trip or two. As a short reaction it regulates itself: with a quota
of 4,300, p99 was 768-778 ms from the fourth second on. Only that figure includes the removal of the upload's sync.

## Listings of replaced combiners

On a store that lists 2,500 keys a second, a combiner that had been replaced went on paging for up to 16 s, which caused the next takeover. The figure is the
store's peak rate over the goodput in `TestEveryTriggerKeepsGoodputAndRecovers/serial_keys_at_their_capacity`, on 6 seeds.

| Option | Ratio |
|---|---|
| Before | 1.20-1.87 |
| One paced listing at a time; fewer listings of the whole window; two recent expiries instead of three; and combinations | 0.86-2.13 |
| Stop paging at another combiner's batch | 0.77-1.38 |
| **That, and a listing in flight keeps the followers' timeouts extended** | 0.77-0.97 |

## The second trial

One run each, on 25 machines, with the other changes of that day.

| Workload | Push p50 | Push p99 |
|---|---:|---|
| 2,500 pushes a second for 30 s | 579 ms | 981 ms; 757-839 ms per 5 s after the first, on one generator |
| 20,000 pushes among 4,000 clones | 439 ms | 1,151 ms, against 1,320-1,442 before |

In the first, the log had 3,800-4,900 reads a second, none was throttled after the first second, and at most 5,308 packs were live.

On one 32-core machine, `burst-clones --pushes 3000 --throttle --instances 100 --clones 1000` had a push p99 of 448, 433 and 427 ms, against 2,456, 583 and 927
at `bcbe6e0`, in alternating runs. The two slowest also waited longest for the host's cores.

## What remains

- The first second of a cold load is unpaced, and exceeds the quota.
- The second workload misses its aim in its seconds 15 to 18, where slots came up to 390 ms apart although the store answered in time. The combiner's
  machine was presumably short of CPU, which 8 instances share with their clones. Followers took over only after 2 s, since few slots were late enough.
- Each upload is listed about six times, and many listings of the whole window are hedged.

## 1,000 pushes a second in 0.4.0

`sustained --rates 1000 --duration 20s` has a p99 of 548 ms. With `--affinity` it has 606 ms, against a target of 500: HAProxy then uses 7 ms of CPU per push, as much as all instances.
In the log, the largest wait is pacing. Slots are 128 ms apart, and a verdict follows its upload by 207 ms, against 110 in a burst. In `commitload`, with 60 instances and two seeds:

| Option | Push p99, R | GETs per push |
|---|---:|---:|
| **Unchanged** | 7.0 | 2.9 |
| Slots at least 1.5 R apart, not 2 | 7.0 | 3.0 |
| The listing starts 1.2 R before its slot, not 1.5 | 6.8 | 2.8 |
| No pacing at this rate | 5.9 | 6.9, which exceeds a prefix's 5,500 a second |

With `--realistic-sizes`, the store receives 11.4 GB in 20 s and the machine is 87% busy. R rises to 98 ms and the p99 to 5.7 s. That run was not profiled.
