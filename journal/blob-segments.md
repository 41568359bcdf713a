# Regrouping blobs by path

## Problem

Cut by commit generation, the generated repository of 10 million objects took 1.5 times git's pack and index, and its clone 1.46 times git's pack. Each segment stores
one version of each file that it changes whole. In two segments of the repository of 3 million, whole blobs took 276 MiB, their deltas 63, and whole trees only 14.

## Options

| Option | Result |
|---|---|
| Deltas against other segments, by ID | Not built. A stored pack would need another to be read, which changes pruning, backups, repair, forks and recovery with stock git. |
| Move every path that has two delta families into blob segments | 3 million objects: 763 MiB, from 863, with 844,000 external IDs. postgres: 685, from 699, with 372,000. |
| **Move only a path that saves 128 bytes per blob** | 749 MiB, with 484,000 external IDs |

A regrouping uses only the operations of a split, so no rule of deletion changed. What only the last 64 commits of a ref reach stays in its segment, so a purge of those rewrites one.

## Measurements

Sizes in MiB. Git's is its pack and index, after `git gc` for the two real repositories.

| Repository | Git | By generation | Regrouped | Ratio | Git's pack | Git packs of the segments |
|---|---:|---:|---:|---:|---:|---:|
| 1 million objects, one segment | 214 | 235 | | 1.10 | 187 | 183 |
| 3 million | 640 | 863 | 749 | 1.17 | 559 | 593 |
| 10 million | 2,115 | about 3,170 | 2,687 | 1.27 | 1,847 | 2,155 |
| postgres/postgres, moving every path | 858 | 699 | 685 | 0.80 | 826 | 622 |
| golang/go | 495 | | 472 | 0.95 | 475 | 435 |

A full clone of each generated repository had the size in the last column. The run at 10 million skipped 328 MiB in two segments without commits, the rest of its first commit. Those are now sources too.
A build that regrouped the result again, with every segment as a source, gave 2,603 MiB (1.23) and git packs of 2,070 MiB (1.12). A run from a fresh import was not repeated.

## Cost

- The first repack of 10 million objects takes 1,453 s, of which the regrouping is 720. It writes the repository once more.
- A cold walk of the history looks up every moved blob. A cold full clone took 22.5 s of CPU, against 17 before. The locations are then cached per bitmap: the second took 12.2 s.
- With little to gain, the external IDs and the split families can cost more. With `--maintenance-memory 24MiB`, minio/minio grew from 174 to 187 MiB.

## What failed

- **A cache of 1 MiB over the new pack, to shorten the first repack.** Before the regrouping, the delta search takes 26% of the CPU time, the path index 17% and the change lists 15%;
  reads of the spool, within and beside those, take 18%. For 1 million objects the cache lowered the CPU time from 89 to 78 s, but not the wall time: 90 s against 84, one run each on a loaded machine. Not kept.
- **Two jobs at once.** A server and `gc` split the same pack, and every segment stayed live twice. A check of the cached state before each segment left a race, so the log now numbers them.
- **Reading the log before each `retire`.** A regrouping retires one pack per segment, and each time listed the values of the whole retention period, although nothing can need a rescue.
