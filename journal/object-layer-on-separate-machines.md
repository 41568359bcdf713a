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

Together, a push read 0.54 P instead of 0.72. The machine was saturated, so these runs say nothing about latency.

**Left alone:** the trim of the state cache takes 3.5% of the CPU time at scale 0.3, and blocks `Open` for 15 ms a second. That is 1% of the p99.

[Random throttling](random-throttling.md) was the other cause of slow syncs.

## The second cluster

Pack merges now leave large blobs in their uploads, old packs have a routing index, pruning is incremental, and cold instances read smaller hints. The questions:

1. What are the first cluster's figures now, and those of 3,000 pushes on 1,000 instances?
2. Does scale 1 hold for 10 minutes with collection and pruning, with random routing and with affinity? If not, does scale 0.5?

Each instance machine now sends a store request to the front end with the fewest in flight, through a local HAProxy, so a slow front end gets few. Eight shards hold the 120 GB that 10 minutes push, even if nothing is pruned.
