# The object layer of format version 4 on separate machines

## Questions

[The last attempt](full-target.md) at `mixed` with scale 1 saturated the test store, and had no deletions. Since then, pack merges run in bounded groups, recent uploads have an index, and a busy repository repacks only what its default branch reaches.
One machine carries a fifth of that scale and has no links, so it cannot answer these:

1. How far is the cold main job from the warm one now? It was 640-944 ms against 399.
2. What is the push p99 at 1,000 small pushes a second, each fetched? It was 1.5 s, and the target is 700 ms.
3. Which scale of `mixed` holds with deletions, and which resource ends it?

Scale 1 needs 200 instances on 25 machines. Its clients receive about 2 GB/s, which takes 10 generators with links of 350 MB/s. 14 front ends carry 2.5 GB/s of reads with links half used, and 5 shards hold the writes of a run of two minutes.

## The first cluster

Commit `5930b0b7`, on 54 virtual machines with 8 cores, and 65 at scale 1, with the profile `aws` and random routing. It took 176 core-hours. Times are in ms, and each row is one run.
**The machines are noisy:** their hosts withheld 5-23% of a role's CPU time on average, and up to 60% on one machine. Which machines that affected changed within minutes, so replacing the worst after a probe gained little.

| Workload | Instances | R; of the slowest front end | Push p50 | p90 | p99 | Limit: p50; p99 | Failed operations |
|---|--:|---|--:|--:|--:|---|--:|
| Main job, cold, three runs | 200 | 62-64; 67-71 | 336-360 | 443-483 | **506, 590, 614** | 178; 274 | 0 |
| Warm, by `--burst-delay 6s` | 200 | 61; 70 | 341 | 415 | **533** | 169; 228 | 0 |
| 1,000 small pushes a second for 60 s, each fetched | 200 | 86; **236** | 642 | 904 | **3,910** | 223; 294 | 0 |
| `mixed`, scale 0.3, 120 s: the busiest repository | 60 | 75; 84 | 709 | 1,100 | **2,120** | 212; 291 | 0 |
| `mixed`, scale 1, 90 s | 200 | 120; 245 | 2,220 | 4,590 | **17,200** | 214; 291 | 1,187 |

The p99 of the small pushes measures one front end that lost 60% of its CPU time. It was 1,300 in the last 10 s, and 862 in the first.
At scale 1, the generators' p99 ranged from 6,910 to 18,200. Each lists its first five failures, and those were timeouts of 30 s and dropped arrivals, mostly of merge calls.

The phases are those of one generator's pushes: of the first cold run, and of the last 5-10 s of the others, in `mixed` for all repositories.

| Phase: p50 / p99 | Main job | Small pushes | Scale 0.3 | Scale 1 |
|---|---|---|---|---|
| 401 | 7 / 30 | 4 / 28 | 4 / 16 | 10 / 138 |
| Advertisement | 99 / 201 | 142 / 612 | 138 / 425 | 295 / 4,150 |
| Validation | 11 / 198 | 99 / 381 | 96 / 393 | 223 / 3,414 |
| Upload | 39 / 70 | 45 / 193 | 40 / 187 | 84 / 781 |
| Discovery | 47 / 91 | 108 / 221 | 59 / 220 | 93 / 826 |
| Slot wait | 35 / 71 | 89 / 228 | 44 / 243 | 140 / 1,218 |
| Slot write | 31 / 45 | 45 / 107 | 38 / 256 | 62 / 286 |
| Verdict | 39 / 93 | 64 / 177 | 52 / 177 | 107 / 1,276 |
| Confirmation | 4 / 40 | 8 / 46 | 9 / **342** | **185** / 2,124 |
| **Push** | 336 / 506 | 639 / 1,300 | 590 / 1,174 | 1,714 / 7,420 |
| Last `ok` on half, 90% and all instances | 1,706; 2,214; 2,487 | 9,248; 10,373; 10,725 | 9,995; 10,499; 10,782 | 6,240; 8,184; 15,398 |
| Computing; sending; waiting, % of the fastest 90% | 1; 9; 90 | 1; 4; 95 | 2; 3; 95 | 2; 4; 94 |
| Instances' machines: busy; withheld; idle, % | 11; 11; 77 | 17; 12; 71 | 27; 8; 65 | 64; 11; 25 |
| The slowest 1% | 2 slow machines, 1 cold | 7 of 9 slow machines | 3 faults, 3 slow machines, 1 waited | 9 slow machines, 4 faults |

**Scale 1 no longer collapses, but its bytes saturate the links.** Live packs levelled off at 5,000-6,000, where they had risen to 20,000. The instances read 2.9-4.3 GB/s, and each front end sent 223 MB/s.

| P read; written, with P of about 200 KB | Scale 0.3 | Scale 1 |
|---|---|---|
| Pack merges | 4.5; 2.6 | 3.9; 2.2 |
| Pushes | 2.0; 1.3 | 3.1; 1.3 |
| Fetches | 2.1 | 2.6 |
| The logs of all repositories | 0.7; 0.3 | 2.5; 0.2 |
| Checkouts | 3.1 | 2.0 |
| Merge calls | 0.2 | 1.0 |
| Event streams | 0 | 0.9 |
| **All causes** | **13.0; 4.3** | **16.1; 3.8** |

## Changes between the runs

A build that logged the call stack of every store request ran the busiest repository alone, with 100 pushes a second on 20 instances of one machine. The counts are of its last 30 s.

| Finding | Change | Before | After |
|---|---|---|---|
| After any failed request of its instance, a push read its whole pack back, and a sync read the last slot again, each in one more round trip. That also happened with the profile `aws`. At scale 1 an instance has about 3 failures a second, so it was the usual path: the phase "confirmation". | A failed request counts as a possible restart only if the profile may lose writes. The check after 12 R without a reply stays. | 195 packs, 43 MB | None |
| A push above 1 MiB searched 64 merged packs for resent objects, and the uploads that have its thin bases. On 200 instances none of those is cached: the slowest 1% of pushes read 10 MB in 69 requests. | One merged pack per 512 KiB, at least 8. The dominant files are looked up first, and their absence ends the search. | 1,070 reads, 100 MB | 540 reads, 41 MB |
| The cache of slots had the size of a tail, which is 4 slots at 1,000 pushes a second. Event streams and merge calls read the others again. | It also keeps the last 32 slots, up to 4 MiB. | Not visible at this rate | |

The first change also lost a defense: a read that was retried across an outage of 20 R, in which the bucket was restored, served the lost slot, although the check after 12 R had stayed.
With the profile `aws`, a request whose retry fails too is therefore an interruption again (`TestRestoreDuringAnOutageIsDetectedWithTheProfileAWS`). Independent failures rarely meet that condition. The runs below precede this correction.

Together, a push read 0.54 P instead of 0.72. The machine was saturated, so these runs say nothing about latency.

**Left alone:** the trim of the state cache takes 3.5% of the CPU time at scale 0.3, and blocks `Open` for 15 ms a second. That seemed too little to matter, which was [wrong](#scale-1).

[Random throttling](random-throttling.md) was the other cause of slow syncs.

## The second cluster

Pack merges now leave large blobs in their uploads, old packs have a routing index, pruning is incremental, and cold instances read smaller hints. The questions:

1. What are the first cluster's figures now, and those of 3,000 pushes on 1,000 instances?
2. Does scale 1 hold for 10 minutes with collection and pruning, with random routing and with affinity? If not, does scale 0.5?

Each instance machine now sends a store request to the front end with the fewest in flight, through a local HAProxy, so a slow front end gets few. Eight shards hold the 120 GB that 10 minutes push, even if nothing is pruned.

Commit `d56d9301`, on 61-72 machines, for 271 core-hours. [docs/scale.md](../docs/scale.md) has the latencies. The table has one generator's pushes: of the second cold run, and of the last 10 s of the long runs.

| Phase: p50 / p99 | Main job | Warm | 1,000 instances | Small pushes | Scale 0.4, affinity | Scale 0.4, random |
|---|---|---|---|---|---|---|
| 401 | 14 / 59 | 5 / 27 | 95 / 391 | 5 / 38 | 5 / 52 | 15 / 101 |
| Advertisement | 112 / 242 | 95 / 194 | 300 / 2,739 | 145 / 295 | 120 / 432 | 180 / 2,157 |
| Validation | 17 / **365** | 10 / 99 | 61 / 2,264 | 100 / 199 | 21 / 370 | 143 / 4,189 |
| Upload | 39 / 99 | 38 / 64 | 43 / 554 | 38 / 93 | 42 / 242 | 52 / 566 |
| Discovery | 43 / 100 | 43 / 88 | 96 / 242 | 84 / 189 | 36 / 193 | 68 / 352 |
| Slot wait | 29 / 83 | 23 / 80 | 102 / 364 | **161** / 320 | 57 / 416 | 57 / 554 |
| Slot write | 28 / 41 | 29 / 44 | 35 / 54 | 45 / 136 | 39 / 176 | 46 / 244 |
| Verdict | 48 / 169 | 42 / 118 | 87 / 683 | 61 / 137 | 36 / 193 | 59 / 523 |
| Confirmation | 8 / 40 | 4 / 48 | 49 / 304 | 10 / 70 | 9 / 91 | 22 / 192 |
| **Push** | 374 / 814 | 313 / 479 | 997 / 3,735 | 686 / 920 | 474 / 1,259 | 866 / 5,287 |
| **Limit** | 180 / 276 | 171 / 255 | 178 / 275 | 224 / 293 | 186 / 283 | 211 / 290 |
| Last `ok` on half, 90% and all instances | 1,674; 2,227; 2,401 | 1,596; 2,179; 2,352 | 2,610; 4,139; 5,514 | 9,285; 10,390; 10,743 | 9,985; 10,520; 10,892 | 10,683; 11,864; 13,157 |
| Computing; sending; waiting, % of the fastest 90% | 1; 14; 85 | 1; 8; 91 | 1; 35; 64 | 1; 5; 94 | 1; 5; 94 | 3; 8; 89 |
| Instances' machines: busy; withheld; idle, % | 10; 9; 81 | 8; 12; 79 | 28; 18; 54 | 17; 17; 66 | 45; 12; 43 | 55; 10; 35 |
| The slowest 1% | 2 cold, 1 slow machine | 3 slow machines | 30 slow machines | 8 of 9 slow machines | 9 of 16 slow machines | 13 of 19 waited for others |

- **The cold main job got worse:** 1.6-1.7 times the warm p99, against 0.95-1.15 on the first cluster, for the same 5.1 GB. The smaller cold reads came in between, but the front ends also lost 25-30% of their CPU time, against 15% in the first cold run there.
  [A comparison on the same machines](#the-cold-main-job-on-the-same-machines) points to the machines. A third cold run missed its start time.
- **Balancing the store requests contains a slow front end.** One lost 59% of its CPU time during the small pushes, and had an R of 86. In the first cluster, one that lost 60% had 236. Their p99 of 875 against 3,910 is probably that gain, and not the server's.
  The local HAProxy adds a hop that R omits. A slow shard cannot be avoided: one lost 50% through most of the random run.
- **Small pushes wait for the paced log.** Their 606 ms at p50 are 9 R, of which the sync, the discovery and the slot wait are nearly two thirds. [Less pacing](high-rates.md) would exceed the quota of the log's prefix.
- **The confirmation is no longer a phase,** as expected. The busiest repository's sync still took 141 ms at p50 with affinity and an R of 92, so the change for random throttling shows no clear gain here.
- With affinity, the instances logged about 1,500 canceled pushes, and no client saw one fail. Presumably HAProxy aborted and repeated them after late health checks.

### Bytes

| P read; written | First cluster, scale 1 | Scale 1, three minutes | Scale 0.4, random | Scale 0.4, affinity |
|---|---|---|---|---|
| Pack merges | 3.9; 2.2 | 0.6; 0.4 | 0.6; 0.5 | 0.6; 0.5 |
| Pushes | 3.1; 1.3 | 1.7; 1.2 | 0.8; 1.4 | 0.8; 1.3 |
| Fetches | 2.6 | 2.1 | 1.6 | 1.5 |
| The logs of all repositories | 2.5; 0.2 | 2.0; 0.2 | 0.7; 0.3 | 0.3; 0.3 |
| Checkouts | 2.0 | 2.2 | 2.3 | 1.3 |
| Merge calls | 1.0 | 1.2 | 0.7 | 0.2 |
| Event streams | 0.9 | 0.25 | 0.05 | 0 |
| **All causes** | **16.1; 3.8** | **10.1; 1.9** | **7.2; 2.4** | **5.1; 2.3** |

The second column divides the instances' counters by 185,000 pushes of 205 KB. The counters omit canceled requests, such as the losers of hedges: in the random run, the proxies sent 515 GB, and the instances counted 362.

### Scale 1

It was stopped after three minutes, with about 6,700 failed operations and without a final check. Only its first two minutes are undisturbed; then the logs were collected under load.
The instances' machines were 64% busy and lost 14%, and each front end sent 190 MB/s.

In a profile of the third minute, **11% of the CPU time was the estimate of every cached state, under the mutex of `Open`.** Each large ref listing summed thousands of small repositories at least twice.
The phase `other` had a p99 of 640-940 ms in the advertisements of all classes of repository, which fits a wait for that mutex. The size of a small unused repository is now cached: with 4,096 of them, one call takes 0.1 ms instead of 12.
That change was not run on separate machines. The cached size ends with the next admitted request, because one that waits for the store is admitted seconds after its `Open`.

## The cold main job on the same machines

Is the current build slower than `5930b0b7` in the cold main job, or were the second cluster's front ends? Both run alternately, four times each, on 49 machines.
It took 45 core-hours: 25 machines of instances, 12 front ends, 3 shards and 9 generators. Their hosts withheld only 2-4% of the instances' and front ends' CPU time. No operation failed.

| Build; positions in the order of runs | R | Push p50 | Push p99 | Validation p99 | Depth-1 clone p99 | GB read |
|---|---|---|---|---|---|---|
| `5930b0b7`; 1, 4, 5, 8 | 59-61 | 305, 288, 290, 292 | 518, 464, 491, 535 | 175, 149, 183, 196 | 725, 578, 577, 648 | 4.9-5.1 |
| `9da76842`; 2, 3, 6, 7 | **65**, 59-61 | 356, 310, 290, 290 | **711**, 458, 474, 454 | **360**, 164, 165, 162 | 968, 657, 639, 615 | 4.9-5.1 |

The medians of the p99 are 505 and 466, so the second cluster's figures were probably those of its machines. The gain is within the spread.
The run with 711 is unexplained, and the three cold runs of the newer code with an R of 65 or more all exceeded 700. The older code had no such run, so a weakness beside slow front ends is not excluded.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| **Pruning** does not keep up with 400 pushes a second | Stored bytes doubled from the middle window to the last. With affinity it dropped 241,000 objects in 10 minutes, and with random routing none. Where its time went was not traced. |
| **Merge calls** do not sustain 4 a second, and barely 1.6 | At scale 1 a call made 490 reads of 38 MB, and waited 6.7 s for syncs at p50. From the fourth window on, all of the first generator's calls timed out. |
| **Each instance loads its own copies** | Checkouts, fetches and the logs are 6.3 of 10.1 P at scale 1. In the random run, reads rose from 0.55 to 1.45 GB/s in 10 minutes; why was not traced. |
| **A late round trip adds load** | At scale 1, 6% of the store requests were hedges. |
| **These machines** | No run of `mixed` kept R within 20% of the injected 61 ms, so none shows the latency on a sound store. |

1,000 instances need a run without a slow front end. The peak rate, failures under load and 10 million objects were not run.

## Repeating a run

Every machine derives its steps from the same absolute times. [Development](../internal/dev/README.md#several-machines) has the commands.

1. Stop everything. Start the shards, then the front ends with their proxies, then the instances, and a `monitor` on each machine. A front end exits if it dials a shard that is still restarting.
2. For `mixed`, run `packlog-bench prepare --shape monorepo --seed 1` once, on one machine. Copy its keys to the store, except `location/` and `probe/`, and pass `--prepared --seed 1`.
3. Start the generators with `--start-at` 25 s ahead for a burst, 130 s at scale 0.4, and 190 s at scale 1. Only generator 0 gets `--monitor-url`, `--breakdown` and `--trace-after`.
4. The set-up of `mixed` runs without latency and sweeps. 9 s before the start, set the proxies' latency, read the repository's pack through each front end, and restart the instances with empty caches.
5. Allow three minutes for the final check of `mixed`. Two were too few.

## The percentiles of scale 0.4

The busiest repository has **a million objects and 50,000 files**; the target's 10 million were not run. Branches are deleted, and the instances have `--grace 30s --sweep-interval 10s --retention 2m`.
Scale 0.4 is 1,100 pushes and creations a second, on 80 instances. It had 41 machines with random routing, and 31 with affinity. P is the mean push to the busiest repository, 207 KB.

| Scale 0.4, for 10 minutes: p50; p99 in ms | Affinity | Target | Random | Target |
|---|---:|---:|---:|---:|
| Push, busiest repository | 784; 4,330 | 500 | 1,150; 11,900 | 700 |
| Push, ranks 1-10 | 385; 1,770 | 500 | 618; 8,380 | 700 |
| Push, ranks 11-1,000 | 306; 1,370 | 500 | 633; 6,320 | 700 |
| Push, other ranks | 353; 1,700 | 500 | 542; 6,730 | 700 |
| Push, new repository | 369; 1,240 | 500 | 324; 4,160 | 700 |
| From push to fetch | 1,370; 6,550 | 1,500 | 1,920; 20,500 | 1,500 |
| Sparse checkout | 1,220; 7,070 | | 1,630; 30,000 | |
| Merge call | 6,200; 30,000 | | 17,100; 30,000 | |
| R per 30 s | 69-171 | | 78-578 | |
| Read; written, for all repositories | 5.1 P; 2.3 P | | 7.2 P; 2.4 P | |
| Failed operations; the timeout is 30 s | 19 merge calls | | 2,138 | |

- **Latency follows R.** With affinity, the busiest repository's p99 was 983-1,480 ms in the windows with an R below 75, and 7,200 in the worst.
- **The random run did not hold.** One store shard lost half of its CPU time, so it does not show what a sound store would carry.
- **Stored bytes grew with the pushes,** to 52 and 56 GiB in the busiest repository. One instance prunes a repository: with affinity the packs first shrank after 8 minutes, and in the other run never.
- **Merge calls are the first operation to time out.** About half of their time is spent waiting for the log.
- Pack merges kept up with affinity: live packs returned to 450-900 after each slow period. Instances held 0.8 and 1.2 GiB at the end.
- No generator listed a wrong answer, but each lists only its first five failures. **The final check for lost pushes passed on three of the 11 generators,** and was stopped on the others.

**Scale 1,** with random routing on 61 machines, was stopped after three minutes. The instances read 2.5-3.0 GB/s, which saturated the links, and R was 107-128 ms.
In the first two minutes, the busiest repository's p50 per 30 s was 1.6-3.0 s, and its p99 4-17 s. Whether a faster store would carry it is unknown.
