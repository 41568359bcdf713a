# The baseline

The tag `baseline` is commit `b1b295c4a45771a23b48f1fceef31fc77c89a855`: the first packlog that runs the main job. Later
versions are measured against it.

| Check at that commit | Result |
|---|---|
| Mirror of redis/redis (branches and tags: 94,856 objects, 140 MB) in through one instance and out of another | identical refs, clean `git fsck`; push 3.8 s, clone 8.9 s |
| `packlog-bench burst` | p99 627 ms (11.1 R) in 2 s, 1,010 ms at once: see [commit-strategies.md](commit-strategies.md) |
| `packlog-bench burst-clones --stock-git` | all 300 pushes `ok` and visible at once, all 2,000 clones right; push p99 10.0 s; 135 s of server CPU, 56,040 GETs, 5.3 GB read |

These ran on 32 cores that other work kept at a load of 45-120, so the times are upper bounds.
On an idle machine the same commit was far better, as the next table shows, so a comparison with the figures above would overstate the gain.

## The total gain

The baseline against `cc677b2` on an idle machine with 32 cores of AMD EPYC: three alternating runs of `packlog-bench burst` and
`packlog-bench burst-clones`, each commit with its own harness. No run had a failure. Times are in milliseconds.

| Figure | Baseline | `cc677b2` | Ratio of medians |
|---|---|---|---:|
| `burst` in 2 s, p99 | 635, 606, 671 | 540, 547, 539 | 0.85 |
| `burst` at once, p99 | 588, 566, 611 | 502, 480, 503 | 0.85 |
| `burst-clones`, push p50 | 680, 540, 477 | 400, 401, 404 | 0.74 |
| **Push p99** | 1,930, 888, 778 | 674, 646, 698 | **0.76** |
| Depth-1 clone p50 | 142, 86, 80 | 138, 143, 140 | 1.63 |
| Depth-1 clone p99 | 1,285, 448, 456 | 451, 433, 446 | 0.98 |
| Blobless clone p99 | 2,754, 1,203, 987 | 741, 792, 764 | 0.64 |
| Full clone p99 | 3,279, 1,376, 1,149 | 792, 889, 862 | 0.63 |
| Server CPU, s | 180, 111, 110 | 54, 61, 59 | 0.53 |
| GET requests | 34,145, 29,287, 28,053 | 25,215, 26,554, 27,040 | 0.91 |
| R | 90, 65, 59 | 57, 57, 57 | |

The main job's p99 fell by 24% and its server CPU by 47%; the ranges do not overlap. The depth-1 clone's p99 did not change, and its
median is about one round trip worse. The baseline's first run overloaded the machine, as its R shows.

An earlier comparison by the same method showed a smaller gain in latency, and none for the burst at once:

| p99 | Baseline | `ca564bd` |
|---|---|---|
| `burst` in 2 s | 612, 656, 614 | 545, 589, 564 |
| `burst` at once | 517, 557, 555 | 514, 499, 554 |
| `burst-clones`, push | 748, 782, 827 | 790, 680, 723 |
| Full clone | 1,682, 1,066, 1,284 | 886, 855, 915 |
| Server CPU in total, s | 156, 103, 117 | 57, 53, 57 |

## After the second round of speed work

The baseline against `3d042f4`, by the same method. No run had a failure.

| Figure | Baseline | `3d042f4` | Ratio of medians |
|---|---|---|---:|
| `burst` in 2 s, p99 | 615, 639, 599 | 459, 493, 453 | 0.75 |
| `burst` at once, p99 | 595, 591, 536 | 444, 494, 458 | 0.77 |
| **`burst-clones`, push p99** | 931, 803, 748 | 572, 521, 568 | **0.71** |
| Depth-1 clone p50 | 96, 81, 83 | 136, 133, 134 | 1.61 |
| Depth-1 clone p99 | 573, 450, 416 | 356, 369, 372 | 0.82 |
| Blobless clone p99 | 1,888, 1,067, 918 | 630, 647, 641 | 0.60 |
| Full clone p99 | 2,233, 1,139, 1,168 | 700, 723, 648 | 0.60 |
| Server CPU, s | 161, 115, 110 | 57, 51, 54 | 0.47 |

`3014c73` then gave back 50 ms of the burst in 2 s (530, 511, 511) to halve the p99 under faults: see [commit-policy.md](commit-policy.md).
The main job stayed where it was: 819, 551, 544, 528 and 551 ms, the first with R at 65 ms. The depth-1 median is the price of never losing a tag
([clone-results.md](clone-results.md)).
