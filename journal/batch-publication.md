# Publishing a batch once

## Problem

Every instance that served a full clone during a burst read every upload, and compared the trees of every new commit. With 3,000 pushes
on 100 instances under S3's rates, that was 993,000 GETs, and 91 clones timed out. With 300 pushes, comparing trees was 7.6% of the server's CPU time (`perf`).

## Options

| Option | Result |
|---|---|
| A new object per slot under a predictable key, with the batch's entries and graph | Not built. A reader would get it about 3 R sooner than a merged pack. It would store each push a third time, and need its own rules of deletion. |
| **Wait for the merge** | Chosen. Compaction already turns a slot's uploads into one pack, on one instance, within about 8 R. Readers only had to stop overtaking it. |

A fetch whose wants match the filters of 16 or more small packs follows the log until fewer do. It gives up after 2 s
plus 10 ms per pack, and the instance then stops waiting for those packs. Fetches of a few refs and depth-1 clones never wait.

The submitter of a slot's last pack now owns its merge. The combiner used to own small ones, because it had read them with their manifests; it no longer reads uploads.

## Change lists

A merge omitted the change list of each commit whose parent is in another pack, which in a burst is every commit.

| Who computes it | Cost |
|---|---|
| Each reader (before) | instances x pushes |
| The merge | It must find the parents: the index of the optimized pack on each owner after each repack, and those of merged packs |
| **The push** | Validation has just loaded the parent and its trees. If a block is not in memory, the pack is stored without a graph, so this never adds a round trip. |

Merges copy the lists of their inputs.

## Measurements

| Workload | Before | After |
|---|---|---|
| 300 pushes among 2,000 clones, virtual time: GETs under `uploads/`, these two changes alone | 6,876 | 3,373 |
| The same: full clone p99 | 10.3 R | 14.4 R |
| `burst-clones`, 32 cores, all changes of this release: full clone p99 | 640-660 ms | 940-960 ms |
| `burst-clones --pushes 3000 --throttle --instances 100 --clones 1000`, likewise | 993,000 GETs; 91 timeouts | 23,817 GETs; none; push p99 769 ms; full clone p99 1.4 s |

The price is the wait: in a small burst, the slowest full clones take about 4 R longer.

## The end of the wait

The wait first lasted until fewer than 8 small packs were wanted, since any 8 form a merge group. But the merge of one slot's pushes is often small itself, so
a clone waited for merges of merges. Virtual time, the clones of the burst's 2.4 s, two runs each:

| Ends below | Pause between syncs | p99 of blobless and full clones, ms | GETs |
|---:|---:|---|---:|
| 8 packs | 2 R | 878, 872 | 13,736 |
| **16** | **2 R** | 679, 710 | 14,270 |
| 16 | 3 R | 759, 827 | 14,095 |
| 16 | 0.5 R | 606, 674 | 15,876 |
| 24 | 2.5 R | 706, 825 | 14,938 |

On 32 idle cores the p99 fell from 871-914 to 736-801 ms for blobless clones, and from 879-932 to 797-845 ms for full ones.

A faulty version counted only up to 8 packs, so every wait ended after one sync. It looked good on the small burst, with 694-813 ms on 32 idle cores. With 20,000 pushes in 20 s on separate machines it sent 1.47 million GETs.
