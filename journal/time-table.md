# Where the time of the main job goes

The main job is `packlog-bench burst-clones`: 300 pushes in 2 s among 2,000 clones, on 200 cold instances, with 30-80 ms per store request.
[The manual](../cmd/packlog-bench/README.md#where-the-time-goes) defines the phases. Times are in milliseconds.

```sh
for seed in 1 2 3 4; do packlog-bench burst-clones --seed $seed --trace $seed.json; done    # add --minio FILE
packlog-bench time-table 1.json 2.json 3.json 4.json
```

## The limit

A slot has one writer, and instances exchange no messages. So a push needs one read for its advertisement, and then four one-way trips: the upload in, a listing out, the slot in, and a probe out.
It also waits for the slot in flight. With random routing, 22-25% of the pushes meet a cold instance, and need one more read for their bases.
The benchmark simulates that protocol on the run's own arrivals, with continuous polls, and with no CPU time, bandwidth or election. An independent script with 20% cold gave 177 and 272.

## With the commit protocol of 0.5.0

One otherwise idle machine with 32 cores (AMD EPYC) and ext4. Each table pools four runs, 1,200 pushes, with the stores in turn. No operation failed, and R was 56-60.

| | p50 | p99 | p99 of each run | Last `ok` |
|---|--:|--:|---|--:|
| Embedded store | 261 | **455** | 478, 453, 445, 444; a warm-up took 461 | 2,282 |
| MinIO of 2025-01-20 | 1,099 | **1,479** | 1,590, 1,670, 1,290, 1,360 | 3,188 |
| **Limit** | 177 | **273** | | 2,198 |
| Limit if every instance were warm | 168 | 228 | | 2,167 |

The last three columns say when half, 90% and all of the instances had finished the phase for their pushes. The first row shows the arrivals, which end at 1,991.

| Embedded store | p50 | p90 | p99 | Max | Mean of the slowest 1% | Half | 90% | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Generator | 0 | 1 | 4 | 13 | 0 | 1,396 | 1,872 | 1,991 |
| 401 | 1 | 3 | 9 | 18 | 1 | 1,398 | 1,873 | 1,992 |
| Advertisement | 75 | 91 | 143 | 164 | 73 | 1,474 | 1,951 | 2,074 |
| Validation | 3 | 80 | 105 | 127 | **81** | 1,479 | 1,953 | 2,076 |
| Upload | 30 | 40 | 67 | 91 | 37 | 1,508 | 1,979 | 2,114 |
| Discovery | 38 | 56 | 90 | 107 | **80** | 1,558 | 2,012 | 2,158 |
| Upload read | 0 | 45 | 79 | 98 | **66** | 1,558 | 2,012 | 2,158 |
| Slot wait | 29 | 59 | 85 | 89 | 54 | 1,587 | 2,038 | 2,209 |
| Slot write | 27 | 35 | 40 | 41 | 33 | 1,613 | 2,070 | 2,240 |
| Verdict | 40 | 59 | 78 | 92 | 59 | 1,646 | 2,123 | 2,281 |
| Confirmation | 1 | 6 | 61 | 91 | 3 | 1,648 | 2,131 | 2,282 |
| **Push** | 260 | 377 | 462 | 554 | 488 | 1,648 | 2,131 | 2,282 |

| MinIO | p50 | p90 | p99 | Max | Mean of the slowest 1% | Half | 90% | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Generator | 0 | 1 | 5 | 26 | 0 | 1,329 | 1,864 | 1,991 |
| 401 | 1 | 3 | 8 | 31 | 2 | 1,332 | 1,866 | 1,992 |
| Advertisement | **326** | 409 | 518 | 652 | 355 | 1,661 | 2,150 | 2,369 |
| Validation | 4 | 88 | 137 | 202 | 85 | 1,668 | 2,152 | 2,375 |
| Upload | 41 | 65 | 103 | 149 | 57 | 1,708 | 2,183 | 2,412 |
| Discovery | 98 | 175 | 447 | 633 | **392** | 1,824 | 2,267 | 2,543 |
| Upload read | 0 | 51 | 102 | 167 | 55 | 1,824 | 2,267 | 2,543 |
| Slot wait | **185** | 349 | 466 | 487 | 191 | 2,107 | 2,400 | 2,702 |
| Slot write | 31 | 86 | 134 | 134 | 28 | 2,136 | 2,428 | 2,731 |
| Verdict | 64 | 145 | 214 | 282 | 119 | 2,184 | 2,588 | 2,870 |
| Confirmation | **304** | 347 | 408 | 519 | 368 | 2,485 | 2,913 | 3,188 |
| **Push** | 1,086 | 1,388 | 1,601 | 1,869 | 1,651 | 2,485 | 2,913 | 3,188 |

The long tail, from 90% to all, is 151 and 275 ms, of which the arrivals explain about 120.

| Share of the latency, % | Embedded: fastest 90% | Slowest 1% | MinIO: fastest 90% | Slowest 1% |
|---|--:|--:|--:|--:|
| Computing | 0.9 | 0.8 | ¹ | ¹ |
| Sending | 1.6 | 0.8 | 0.5 | 0.3 |
| Two PUTs inside the store, with its disk | 1.7 | 1.7 | 2.7 | 2.3 |
| Waiting for the advertisement's sync | 27.7 | 14.5 | 26.7¹ | 21.5¹ |
| ...the state and the bases for validation | 3.7 | 15.7 | 1.8 | 4.9 |
| ...two PUTs in transit | 20.0 | 12.5 | 4.8 | 2.8 |
| ...the combiner's listing | 14.7 | 16.3 | 9.8 | 23.7 |
| ...the combiner's read of the upload | 1.2 | 13.6 | 0.8 | 3.3 |
| ...the previous slot | 11.3 | 11.0 | 17.3 | 11.6 |
| ...the read of the verdict | 15.4 | 12.2 | 6.9 | 7.2 |
| ...the confirmation | 1.5 | 0.6 | 28.8 | 22.3 |
| ...the generator, capacity, or the start of the upload | 0.3 | 0.2 | 0.1 | 0.0 |

¹ One figure for both: in these runs the instances did not record the advertisement's wait for a read-back. With that wait recorded, one run on 20 instances computed for 0.2%.

| The machine until 90%, with the store and the generator | User | System | Withheld by the host | Idle | Disk busy | Loopback |
|---|--:|--:|--:|--:|--:|--:|
| Embedded store | 20% | 20% | 9% | 51% | 2% | 2.8 GB/s |
| MinIO | 31% | 21% | 4% | 45% | 10% | 2.3 GB/s |

**Pushes wait: for 96% of their time on the embedded store.** So the cure is in how instances coordinate.

- **Embedded store.** The ten slowest pushes all started in the first 180 ms. In 11 of the slowest 12, the largest excess was more work: a cold instance loaded the state and the bases, for 72-85 ms.
  They then lost about as much again while the first combiner read and hashed their uploads. No machine was slower, and there was no fault.
- **MinIO.** A push waits for three read-backs of slots: in its advertisement, before the next slot, and before `ok`. All of the slowest 12 waited for others, most of them for a listing of the first combiner.

## With the baseline listing

The same kind of machine, with ext4. Commit `36043081` and the new code ran alternately on the same seeds, each with its own `packlog-bench`; only the new one wrote traces. No operation failed.

| Store | Code | Push p99 of each run | Median | R |
|---|---|---|--:|--:|
| Embedded, first series | `36043081` | 476, 470, 437 | 470 | 57-59 |
| | `06009432` | 485, 432, 364 | 432 | 56-57 |
| Embedded, second series | `36043081` | 549, 419, 446, 442, 446, 425 | 444 | 56-60 |
| | `a08d1d4f` | 393, 383, 396, 398, 374, 402 | **395** | 56-57 |
| MinIO, in turn with the first series | `36043081` | 1,430, 1,400, 1,520 | 1,430 | 58 |
| | `06009432` | 1,280, 1,980, 1,820 | **1,820** | 58, 62, 66 |

The tables pool the six runs of `a08d1d4f` and the three of `06009432` on MinIO. Their mean p50 and p99 are 259 and 391, and 1,119 and 1,696. The limit is 176-179 and 271-275.

| Embedded store | p50 | p90 | p99 | Max | Mean of the slowest 1% | Half | 90% | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Generator | 0 | 1 | 4 | 13 | 1 | 1,363 | 1,889 | 1,990 |
| 401 | 1 | 2 | 4 | 7 | 1 | 1,364 | 1,890 | 1,992 |
| Advertisement | 74 | 85 | 142 | 213 | **100** | 1,435 | 1,963 | 2,064 |
| Validation | 3 | 77 | 90 | 147 | **85** | 1,438 | 1,966 | 2,067 |
| Upload | 30 | 39 | 43 | 72 | 33 | 1,471 | 1,995 | 2,100 |
| Discovery | 39 | 54 | 78 | 127 | 43 | 1,506 | 2,033 | 2,137 |
| Upload read | 0 | 0 | 48 | 81 | 21 | 1,506 | 2,033 | 2,137 |
| Slot wait | 35 | 66 | 85 | 90 | 52 | 1,555 | 2,079 | 2,164 |
| Slot write | 25 | 38 | 43 | 44 | 26 | 1,584 | 2,111 | 2,195 |
| Verdict | 38 | 57 | 78 | 109 | 45 | 1,621 | 2,148 | 2,244 |
| Confirmation | 1 | 4 | 67 | 98 | 2 | 1,623 | 2,150 | 2,255 |
| **Push** | 258 | 328 | 396 | 450 | 409 | 1,623 | 2,150 | 2,255 |

| MinIO; the row of the 401 was not recorded | p50 | p90 | p99 | Max | Mean of the slowest 1% | Half | 90% | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Generator | 0 | 1 | 6 | 10 | 1 | 1,310 | 1,866 | 1,989 |
| Advertisement | **285** | 443 | 636 | 851 | 367 | 1,728 | 2,213 | 2,478 |
| Validation | 4 | 88 | 181 | 237 | 113 | 1,731 | 2,217 | 2,481 |
| Upload | 41 | 87 | 234 | 278 | 128 | 1,768 | 2,252 | 2,512 |
| Discovery | 109 | 218 | 382 | 441 | **324** | 1,857 | 2,397 | 2,612 |
| Upload read | 0 | 56 | 84 | 89 | 0 | 1,857 | 2,397 | 2,612 |
| Slot wait | **200** | 331 | 489 | 534 | **411** | 2,064 | 2,602 | 2,862 |
| Slot write | 28 | 45 | 109 | 109 | 22 | 2,091 | 2,633 | 2,888 |
| Verdict | 65 | 138 | 238 | 292 | 153 | 2,168 | 2,706 | 2,995 |
| Confirmation | **317** | 393 | 560 | 654 | **469** | 2,490 | 3,011 | 3,289 |
| **Push** | 1,106 | 1,479 | 1,917 | 2,217 | 1,991 | 2,490 | 3,011 | 3,289 |

| Share of the latency, % | Embedded: fastest 90% | Slowest 1% | MinIO: fastest 90% | Slowest 1% |
|---|--:|--:|--:|--:|
| Computing | 0.8 | 0.7 | 0.2 | 0.2 |
| Sending | 1.2 | 1.1 | 0.5 | 0.2 |
| Two PUTs inside the store, with its disk | 1.3 | 1.1 | 2.4 | 4.9 |
| Waiting for the advertisement's sync | 27.5 | 23.7 | 24.0 | 18.3 |
| ...the state and the bases for validation | 3.0 | 20.1 | 1.7 | 5.4 |
| ...two PUTs in transit | 20.6 | 13.3 | 4.8 | 2.7 |
| ...the combiner's listing | 15.3 | 10.6 | 10.9 | 16.3 |
| ...the combiner's read of the upload | 0.1 | 5.1 | 1.0 | 0.0 |
| ...the previous slot | 13.4 | 12.7 | 17.9 | 20.7 |
| ...the read of the verdict | 15.2 | 11.0 | 6.8 | 7.7 |
| ...the confirmation | 1.4 | 0.4 | 29.6 | 23.6 |
| ...the generator, capacity, or the start of the upload | 0.3 | 0.2 | 0.2 | 0.1 |

| The machine until 90% | User | System | Withheld by the host | Idle | Disk busy | Loopback |
|---|--:|--:|--:|--:|--:|--:|
| Embedded store | 22% | 21% | 0% | 57% | 1% | 2.9 GB/s |
| MinIO | 33% | 22% | 3% | 43% | 12% | 2.3 GB/s |

- **Embedded store.** The p99 is 1.44 times the limit, against 1.67, and misses the aim of 360. The slowest 1% wait 64 ms for discovery and the upload read, against 146. In 15 of those 18 pushes, the largest excess is a cold instance's.
  [The baseline](baseline-listing.md) does not cover every onset. In the runs with 485 and 432, the six slowest pushes started in the first 34 ms, and the first run's still spent 13% on the upload read. The cause was not examined.
- **MinIO.** There is no gain: the three read-backs remain, and all of the slowest 9 waited for others. Two of three runs were slower than every run of `36043081`.
  The store's round trips were slower in those two, and three runs do not show whether the code, the traces or the machine caused that.

### Other workloads

Three alternating runs each, on seeds 1-3, with the store on tmpfs. No operation failed. The first table is of `sustained --instances 40 --agents 1500 --rates 200 --duration 90s --realistic-sizes --fetch-pushes`, with R at 57.

| | `36043081` | `d01b56c5` | Aim |
|---|---|---|--:|
| GB read | 24.2, 25.8, 25.9 | 19.4, 19.0, 18.7 | 15 |
| GB written | 14.2, 14.8, 15.3 | 14.1, 13.9, 13.8 | 7.5 |
| Server CPU per push | 39.1, 35.2, 35.5 | 29.2, 29.3, 28.9 | 25 |
| Push p50 | 350, 344, 343 | 326, 324, 318 | |
| Push p99 | 519, 505, 502 | **557, 553, 523** | |
| Fetch p99 | 542, 545, 561 | 275, 284, 283 | |
| From push to fetch, p99 | 940, 926, 947 | 781, 779, 747 | |

The next runs were pinned to the stated number of cores, and those on fewer than 29 ran concurrently. They compare the two commits with each other, and not with the manual's figures. The causes of the bold figures were not examined.

| Workload | Cores | Figure | `36043081` | `7e9e85b4` |
|---|--:|---|---|---|
| `single` | 2 | p50 | 193, 197, 185 | 184, 196, 190 |
| `steady` | 10 | p99 | 501, 499, 478 | 530, 494, 510 |
| | | Requests per push | 35.2, 34.5, 35.4 | 31.3, 29.9, 31.3 |
| `wake --samples 10` | 5 | Round trips of a clone; of a push | 3; 4 | 3; 4 |
| `history --pushes 5000 --agent-branches 300` | 5 | Round trips of a listing; of a depth-1 clone | 2; 3 | 2; 3 |
| `clone --peer --requests 10` | 4 | CPU of a clone / the peer's | 0.03-0.05 | 0.04-0.07 |
| | | The same for an incremental fetch | 0.29, 0.26, 0.25 | 0.34, 0.35, 0.27 |
| `import` | 8 | Duration / that of `git index-pack` | 0.52, 0.43, 0.41 | 0.44, 0.40, 0.46 |
| `cost --cooldown 20s` | 3 | Idle requests; MiB after the start; settled bytes / `git gc` | 0; 33; 1.23 | 0; 33-34; 1.23 |
| `land` | 29 | p99 | 2,380, 2,910, 2,040 | **2,570, 3,510, 2,100** |
| | | GB read | 1.95, 1.84, 2.01 | 1.89, 1.88, 1.95 |
| `burst-clones --pushes 3000 --throttle --instances 100 --clones 1000` | 29 | p99 | 716, 1,860, 608 | 885, 805, 641 |
| | | R | 59, 78, 58 | 74, 65, 59 |
| `watchers --throttle --duration 5s` | 29 | Push p99 among streams; R was 59-78 | 742, 717, 590 | 839, 479, 678 |
| | | Event lag p99 | 556, 557, 526 | 546, 521, 556 |
| | | Push p50 among listings | 274, 286, 273 | **397, 394, 348** |
| | | Push p99 among listings | 663, 4,710, 956 | **4,650, 5,600, 5,110** |
| | | Listing p99 | 3,730, 4,890, 4,570 | 5,620, 5,200, 4,380 |

## With exclusive periods

The same kind of machine, with tmpfs and seeds 1-6. Every run exited with 0.

| Store | Push p50 | Push p99 of each run | R | $ per million |
|---|--:|---|--:|--:|
| MinIO | 307-348 | 657, 547, 553, 623, 1,010: median **623** | 57-59 | 79-82 |
| MinIO, the first run, for which the host withheld CPU time | 1,340 | 2,350 | 89 | 78 |
| Embedded | 253-255 | 408, 404 | 57 | 83-84 |
| Embedded, profile `ceph` | 253-256 | 495, 501 | 56 | 90 |
| Embedded, profile `unknown` | 265-271 | 536, 558 | 56 | 88-90 |

The limit is 275, or about 470 with one read-back. The columns are p50, p99 and the mean of the slowest 1%.

| Phase | Embedded, both runs | MinIO, the run of 547 | MinIO, the run of 657 |
|---|---|---|---|
| Advertisement | 73, 138, 102 | 79, 163, 126 | 80, 180, 134 |
| Validation | 3, 91, 79 | 3, 92, 85 | 3, 99, 73 |
| Upload | 30, 43, 31 | 30, 44, 34 | 31, 51, 34 |
| Discovery | 37, 98, 37 | 61, 106, 72 | 71, 154, 129 |
| Upload read | 0, 46, 41 | 0, 78, 30 | 0, 73, 66 |
| Slot wait | 28, 81, 53 | 32, 100, 100 | 27, 112, 87 |
| Slot write | 25, 38, 26 | 24, 53, 20 | 29, 71, 52 |
| Verdict | 38, 90, 50 | 55, 109, 91 | 58, 141, 103 |
| Confirmation | 1, 64, 4 | 1, 24, 2 | 1, 23, 1 |
| **Push** | 254, 408, 425 | 307, 547, 561 | 329, 657, 680 |
| Finished on half, 90% and all of the instances | 1,624, 2,087, 2,247 | 1,569, 2,166, 2,375 | 1,600, 2,171, 2,319 |
| The machine's idle time | 56-63% | 39% | 40% |

Over all six runs on MinIO, the fastest 90% computed for 0.6% of their time, sent for 1.1%, and spent 3.8% in two PUTs inside the store. They waited for the advertisement's sync (24%), the combiner's listing (22%), the verdict (16%), two PUTs in transit (13%) and the previous slot (13%).

**MinIO misses the aim of 600 ms in three of five quiet runs, and no single wait explains that.** In the two runs above, the slowest pushes all began in the first 54 ms, and four of six lost most on a cold instance.
Their advertisement, discovery, slot wait and verdict were each 25-90 ms above those on the embedded store. Nothing was changed for speed.
The run of 1,010 ms has 17 R, which fits a direct write that wins the first slot and causes two read-backs; its own table was not printed.

## All changes of format 4

`8ffe414a` adds attachments, partial pruning, the routing index, exclusive periods, the handling of slow instances, the merge queue and the keys of merge calls to `5930b0b7`.
They ran alternately on 32 quiet cores, with tmpfs and seeds 1-3. These are all the runs, and no operation failed. Times are in ms. **Bold** marks a median above every run of `5930b0b7`; no cause was examined.

| Workload | Figure | `5930b0b7` | `8ffe414a` |
|---|---|---|---|
| `burst-clones`, R 56-57 | Push p50 | 269, 256, 260 | 261, 258, 254 |
| | Push p99 | 388, 384, 397 | **419, 372, 461** |
| | Depth-1 clone p99 | 413, 361, 385 | 409, 375, 418 |
| | Server CPU, s | 71.5, 40.3, 39.7 | 42.9, 45.3, 45.6 |
| | GB read | 5.00, 4.80, 4.92 | 4.83, 4.93, 4.81 |
| The same on MinIO, R 57-60 | Push p50 | 983, 919, 954 | 330, 336, 388 |
| | Push p99 | 1,270, 1,190, 1,190 | 701, 639, 742 |
| | Server CPU, s | 48.9, 44.6, 45.3 | 45.9, 48.8, 52.5 |
| | GETs, thousands | 37.5, 37.0, 36.9 | **39.7, 38.8, 39.7** |
| `burst-clones --pushes 3000 --throttle --instances 100 --clones 1000` | Push p50 | 400, 503, 415 | **433, 509, 507** |
| | Push p99 | 576, 727, 592 | **623, 742, 754** |
| | R | 61, 68, 59 | 59, 64, 62 |
| | Server CPU, s | 65.8, 68.0, 63.0 | 62.6, 61.1, 71.5 |
| `land`, R 59-65 | p50 | 1,870, 1,860, 1,830 | 1,790, 1,790, 1,870 |
| | p99 | 2,090, 2,120, 2,100 | **2,520, 2,090, 2,330** |
| | GB read | 1.83, 1.84, 1.74 | 1.68, 1.74, 1.84 |
| `watchers --throttle --duration 5s` | Push p99 among streams | 570, 743, 638 | 612, 809, 718 |
| | R among streams | 57, 67, 81 | 71, 63, 58 |
| | Event lag p99 | 631, 566, 523 | 537, 574, 535 |
| | Push p99 among listings | 4,110, 2,740, 4,830 | 631, 528, 543 |
| | Listing p99 | 4,870, 5,060, 4,990 | 499, 506, 488 |

The next workloads ran concurrently, each pinned to its own cores. `import` followed `wake`.

| Workload | Cores | Figure | `5930b0b7` | `8ffe414a` |
|---|--:|---|---|---|
| `single` | 2 | p50 | 197, 194, 193 | 191, 196, 189 |
| | | p99, which is the slowest of 30 | 233, 244, 225 | 237, 233, 276 |
| `steady` | 10 | p50 | 361, 363, 361 | **372, 361, 371** |
| | | p99 | 501, 492, 516 | 513, 500, 522 |
| | | Requests per push | 31.8, 30.3, 31.3 | 32.0, 30.5, 31.4 |
| `wake --samples 10` | 8 | Round trips of a clone; of a push | 3; 4 | 3; 4 |
| | | Push p50 | 259, 251, 249 | **254, 261, 276** |
| `history --pushes 5000 --agent-branches 300` | 6 | Round trips of a listing; a depth-1 clone; a full clone | 2; 3; 9 | 2; 3; 9 |
| `clone --peer --requests 10` | 6 | CPU of a full clone / the peer's | 0.049, 0.055, 0.057 | 0.063, 0.056, 0.057 |
| | | The same without blobs | 0.043, 0.052, 0.039 | **0.051, 0.056, 0.061** |
| | | The same at depth 1 | 0.043, 0.039, 0.042 | **0.044, 0.039, 0.048** |
| | | The same for an incremental fetch | 0.26, 0.24, 0.26 | **0.28, 0.38, 0.29** |
| `import`, R 79-84 | 8 | Duration / that of `git index-pack` | 0.43, 0.46, 0.43 | 0.45, 0.42, 0.46 |
| | | Peak MiB | 366, 367, 363 | **372, 365, 375** |

The main job misses its aim of 360 ms in every run of both commits, and MinIO its 600 ms. Ten times the burst exceeds the 470 ms of 0.4.0 on both, and is slower with `8ffe414a` on each seed.
CPU time has a resolution of 10 ms, so the ratios of `clone` are coarse: [1,200 incremental fetches](reads-per-instance.md) show a rise of 4%, to about 0.26. `noisy`, `cost`, the large repository and `history` at its default size were not run.

## With fewer syncs at the onset

`d0fac8a0` has [the changes for large bursts](large-bursts.md), and [the combiner's own baseline](baseline-listing.md#the-combiners-own-listings). These runs add three copies of the read-back of a claim.
They are all the runs of one series on 32 quiet cores, with tmpfs and seeds 1-3. R was 56-58, and no operation failed. The earlier figures are of another series.

| Workload | Push p50 | Push p99 | Before | Aim | GETs |
|---|---|---|---|--:|---|
| `burst-clones` | 255, 259, 258 | **374, 373, 365** | 372-461 | 360 | 27,700 |
| The same on MinIO | 339, 330, 322 | **666, 588, 608** | 639-742 | 600 | 38,000-38,900 |
| `burst-clones --pushes 3000 --throttle --instances 100 --clones 1000` | 370, 365, 360 | **498, 483, 489** | 623-754 | 470 | 30,100-30,600 |
| `busy --throttle-bucket --shape small` | 361, 351, 343 | **543, 534, 519** | 519-540 | 500 | With LISTs, 27.8-28.9 per push; the aim is 22 |

Two other series with 600 clones in 3 s took 430, 372 and 392, and 395, 385 and 363, on the embedded store, against 394, 363 and 385 before the changes. So the main job's gain is within the spread.
The next tables pool 900 pushes. The limit is 177 and 272, so the p99 is 1.36 times the limit on the embedded store.

| Embedded store | p50 | p90 | p99 | Max | Mean of the slowest 1% | Half | 90% | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Generator | 0 | 1 | 3 | 11 | 0 | 1,344 | 1,870 | 1,989 |
| 401 | 1 | 2 | 5 | 10 | 1 | 1,344 | 1,872 | 1,990 |
| Advertisement | 74 | 88 | 133 | 151 | **114** | 1,417 | 1,954 | 2,066 |
| Validation | 3 | 81 | 92 | 117 | **81** | 1,419 | 1,957 | 2,070 |
| Upload | 29 | 40 | 43 | 45 | 31 | 1,448 | 1,979 | 2,099 |
| Discovery | 37 | 56 | 95 | 119 | 54 | 1,489 | 2,030 | 2,130 |
| Upload read | 0 | 0 | 0 | 0 | 0 | 1,489 | 2,030 | 2,130 |
| Slot wait | 27 | 58 | 85 | 98 | 32 | 1,512 | 2,044 | 2,163 |
| Slot write | 24 | 34 | 41 | 41 | 24 | 1,535 | 2,077 | 2,184 |
| Verdict | 40 | 61 | 91 | 115 | 50 | 1,579 | 2,136 | 2,248 |
| Confirmation | 1 | 5 | 52 | 76 | 5 | 1,583 | 2,137 | 2,258 |
| **Push** | 257 | 327 | 373 | 432 | 393 | 1,583 | 2,137 | 2,258 |

| MinIO | p50 | p90 | p99 | Max | Mean of the slowest 1% | Half | 90% | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Generator | 0 | 1 | 3 | 6 | 1 | 1,356 | 1,875 | 1,989 |
| 401 | 1 | 2 | 4 | 8 | 1 | 1,357 | 1,875 | 1,990 |
| Advertisement | 81 | 138 | 187 | 214 | 125 | 1,436 | 1,952 | 2,069 |
| Validation | 3 | 85 | 105 | 137 | 62 | 1,443 | 1,956 | 2,072 |
| Upload | 30 | 41 | 56 | 73 | 29 | 1,466 | 1,984 | 2,109 |
| Discovery | 71 | 109 | 176 | 239 | **162** | 1,545 | 2,061 | 2,163 |
| Upload read | 0 | 2 | 84 | 92 | 60 | 1,545 | 2,061 | 2,163 |
| Slot wait | 26 | 84 | 118 | 160 | **96** | 1,597 | 2,079 | 2,200 |
| Slot write | 27 | 43 | 92 | 92 | 24 | 1,626 | 2,112 | 2,235 |
| Verdict | 56 | 93 | 122 | 210 | 97 | 1,676 | 2,190 | 2,334 |
| Confirmation | 1 | 4 | 33 | 67 | 2 | 1,676 | 2,192 | 2,337 |
| **Push** | 330 | 502 | 628 | 697 | 659 | 1,676 | 2,192 | 2,337 |

| Share of the latency, % | Embedded: fastest 90% | Slowest 1% | MinIO: fastest 90% | Slowest 1% |
|---|--:|--:|--:|--:|
| Computing | 0.9 | 0.9 | 0.7 | 0.5 |
| Sending | 1.3 | 1.0 | 1.1 | 0.5 |
| Two PUTs inside the store, with its disk | 1.2 | 0.8 | 2.3 | 0.7 |
| Waiting for the advertisement's sync | 28.1 | 28.4 | 25.3 | 18.6 |
| ...the state and the bases for validation | 3.7 | 19.5 | 3.9 | 8.8 |
| ...two PUTs in transit | 20.4 | 13.2 | 16.0 | 7.3 |
| ...the combiner's listing | 15.3 | 13.7 | 21.8 | 24.6 |
| ...the combiner's read of the upload | 0.0 | 0.0 | 0.7 | 9.2 |
| ...the previous slot | 11.5 | 8.2 | 9.5 | 14.5 |
| ...the read of the verdict | 16.0 | 12.7 | 17.6 | 14.7 |
| ...the confirmation | 1.3 | 1.3 | 0.8 | 0.3 |
| ...the generator, capacity, or the start of the upload | 0.3 | 0.2 | 0.3 | 0.2 |

Until 90%, the machine was 58% idle with the embedded store, and 39% with MinIO. The long tail is 121 and 145 ms, of which the arrivals explain 115-120.

- **Embedded store.** No push waited for a read of its upload. Eight of the slowest nine lost most on a cold instance, and their advertisements took half a round more than the median: in the model, the listing names a slot that the tail lacks.
- **MinIO.** Seven of the slowest nine waited for others. In three shorter runs, the claim was sent at 170 ms and the next slot at 521-547, after its read-back. The first pushes cannot end before about 590 ms unless that defense is shortened.

These options for the main job ran in `burstmodel`, over 14-16 seeds, whose mean p99 has a standard error of about 4 ms. [A patch](large-bursts.patch) to `fcc9a821` has them and those for large bursts, selected by `PACKLOG_XP`.

| Option | Mean p99, from 357 | Price | Kept |
|---|--:|---|---|
| The combiner's own baseline | 350 | | Yes |
| Three copies of each slot write at the onset | 348; 347 with that baseline; real runs 388, 382, 374 | 35 PUTs | No |
| Two copies of a cold instance's upload | 352 | 46 PUTs | No |
| 12 listings in flight, not 6 | 354 | 50 LISTs | No |
| A cold follower probes every R/8 | 355 | 400 GETs | No |
| An onset of 40 slots; no reads of the two upper hints | 357; 362 | | No |
| The baseline and three copies, with early probes after the tail and copies of the first slots' reads | 344 | 35 PUTs, 120 GETs | No |

In `commitload` with MinIO's profile, three copies of a claim's read-back lowered the mean p99 from 553 to 542 ms. Real runs do not show that gain, so they were removed again (commit `b12f8c6c` has them). Probes every R/2 after a claim gave 548.

**Not improved.** `busy` is unchanged, for [the reasons found before](reads-at-the-quota.md). A cold push still sends [four reads of hints](congested-links.md#the-reads-of-absent-hints): one run of `wake --seed 1` cost $53.12 per million, against $52.16 for 0.5.0.
The peak's reads with the profile `generic` were not measured again, and no change aimed at them.

## Before the release of format 4

"New" adds cohorts, ref files, remotes, namespace settings and the changes for large bursts to `6fbc45b3`. Each commit ran its own `packlog-bench`, alternately on 32 quiet cores, with tmpfs and seeds 1-3.
These are all the runs, and no operation failed. R was 56-59 unless stated. **Bold** marks a missed aim, or a median above every run of `6fbc45b3`; no cause was examined.
The bursts ran on `859317bf`, which still sent a claim's read-back three times, `sustained` on `f4666a85`, and the others on `bcb4df2f`.

| Workload | Figure | `6fbc45b3` | New | Aim |
|---|---|---|---|--:|
| `burst-clones` | Push p50 | 265, 258, 264 | 258, 255, 257 | |
| | Push p99 | 384, 411, 377 | **415, 382, 358** | 360 |
| | Depth-1 clone p99 | 390, 401, 405 | 395, 416, 391 | |
| | Server CPU, s | 46.8, 42.6, 45.3 | 45.5, 43.2, 41.4 | |
| | GETs, thousands | 29.9, 29.4, 28.9 | 28.5, 28.1, 28.4 | |
| The same on MinIO | Push p50 | 341, 341, 334 | 342, 334, 330 | |
| | Push p99 | 594, 632, 581 | **666, 622, 575** | 600 |
| | Server CPU, s | 49.8, 48.3, 46.7 | 48.6, 46.6, 46.2 | |
| `burst-clones --pushes 3000 --throttle --instances 100 --clones 1000` | Push p50 | 618, 486, 407 | 356, 381, 376 | |
| | Push p99 | 1,090, 782, 587 | **484, 510, 586** | 470 |
| | R | 86, 61, 61 | 57, 58, 57 | |
| | Depth-1 clone p99 | 1,160, 773, 690 | 463, 473, 456 | |
| | Server CPU, s | 69.4, 62.9, 64.4 | 69.3, 63.6, 67.1 | |
| `land`; R 66 in the second old run | p99 | 2,060, 2,190, 2,080 | 1,910, 2,000, 1,990 | 2,500 |
| `watchers --throttle --duration 5s`, R 56-60 | Push p99 among streams | 655, 727, 610 | 609, 547, 534 | |
| | Event lag p50 | 210, 205, 195 | **197, 219, 234** | |
| | Event lag p99 | 605, 518, 746 | 533, 514, 519 | |
| | Push p99 among listings | 556, 550, 516 | 497, 510, 641 | |
| | Listing p99 | 501, 518, 483 | 484, 507, 503 | |

For the next workloads both commits ran at the same time, each workload pinned to its own cores. `wake` followed `single`.

| Workload | Cores | Figure | `6fbc45b3` | New | Aim |
|---|--:|---|---|---|--:|
| `single` | 3 | p50 | 190, 196, 195 | 189, 194, 197 | 3.5 R |
| | | p99 | 232, 243, 231 | 243, 231, 237 | |
| `steady` | 10 | p50 | 367, 360, 370 | 360, 362, 361 | |
| | | p99 | 515, 519, 527 | 512, 531, 513 | 570 |
| `wake --samples 10` | 3 | Round trips of a clone; of a push | 3; 4 | 3; 4 | |
| | | Depth-1 clone p50 | 204, 207, 205 | **206, 218, 212** | 5 R |
| | | Full clone p50 | 202, 199, 205 | **215, 229, 202** | 5 R |
| | | Push p50 | 250, 246, 261 | 260, 265, 257 | 5 R |
| `cost --cooldown 20s` | 3 | Idle requests | 0 | 0 | 0 |
| | | MiB after the start | 34.0, 34.1, 33.9 | **35.5, 35.6, 35.5** | 40 |
| | | MiB after serving 1,000 repositories | 76.6, 74.7, 74.2 | **77.0, 77.1, 75.5** | |
| | | Settled bytes / `git gc` | 1.23 | 1.23 | 1.25 |

The 42-46 MiB that 0.4.0 had after serving were not measured again with the default cooldown.

`sustained --seed 1 --instances 40 --agents 1500 --rates 200 --duration 90s --realistic-sizes --fetch-pushes` ran once in each column. The first two ran at the same time on 16 cores each, while the host withheld
723 s of CPU time and the machine was 100% busy, so their latencies and CPU times measure the machine too. The third ran later, on 18 cores.

| | `6fbc45b3` | New | New, on MinIO | Aim |
|---|--:|--:|--:|--:|
| R | 62 | 61 | 57 | |
| GB read | 10.5 | 9.6 | 9.6 | 15 |
| GB written | 6.2 | 5.7 | 6.1 | 7.5 |
| Written, P | **1.79** | 1.64 | **1.77** | 1.7 |
| ...by pack merges of class 3 | 0.14 | 0.00 | 0.00 | |
| Most live packs | 136 | 164 | 140 | |
| Server CPU per push, ms | **26.1** | **25.4** | 21.1 | 25 |
| Push p50; p99 | 365; 690 | 367; 584 | 360; 536 | |
| Fetch p99 | 437 | 408 | 284 | |

The bytes saved are those of class 3, whose merges wrote almost nothing within the 90 s. A longer run may write them later.
`noisy` has no result: its preparation took 111 s of a timeout of 138 s. `history`, `clone`, `import` and the large repository were not run.

## On 47 machines

These runs of 0.5.0 preceded `--breakdown`. Their phases come from the instances' logs, and the machines' use from `/proc`. Each row is one run, with the profile `aws` unless it names another, and with `--clone-generators 7`.

The virtual machines had 8 cores: 25 with 8 instances each, 10 store front ends with a fault proxy, 4 store shards in memory, and 8 generators. R was 61-75.
Their links were user-space tunnels of about 350 MB/s. Their hosts withheld 6-22% of the instances' CPU time on average, and up to 67% on one machine. No operation failed.

| Run | p50 | p90 | p99 | Max | Of the slowest 15, started in the first second | Last `ok` on half, 90% and all of the 25 machines |
|---|--:|--:|--:|--:|--:|---|
| 1 | 329 | 490 | **699** | 751 | 13 | 2,230; 2,349; 2,457 |
| 2 | 351 | 584 | **944** | 1,040 | 14 | 2,225; 2,321; 2,360 |
| 3 | 363 | 544 | **774** | 1,050 | 12 | 2,216; 2,425; 2,490 |
| Profile `generic` | 358 | 516 | **640** | 779 | 15 | 2,224; 2,331; 2,402 |
| Warmed by the clones: `--burst-delay 6s` | 300 | 352 | **399** | 491 | 3 | 2,177; 2,278; 2,327 |
| Profile `unknown`, which has MinIO's defenses | 1,320 | 1,920 | **2,080** | 2,220 | | |

| Phase on the instance: p50 / p90 / p99 | Runs 1-3, the range of each | Warm |
|---|---|---|
| The advertisement's sync | 81-87 / 127-161 / 253-588 | 83 / 103 / 158 |
| Indexing, with the reads of the bases | 1 / 108-148 / 295-412 | 1 / 1 / 11 |
| Upload, slot and verdict | 196-209 / 291-308 / 450-498 | 192 / 232 / 276 |
| Mean bytes read per push | 574-600 KB | 18 KB |

In the first 2.5 s of runs 1-3, the instances' machines spent 3% in user code and 7% in the system. Their hosts withheld 9-14%, and **76-81% was idle.** Disks were idle, and each machine received 33-37 MB/s and sent 28-34.

**The tail is the cold start.** The slowest pushes start while the instances load 4-5 GB for the first clones over the same links, and a cold push itself reads a hint of 2.5 MB.
Every phase is then slower, also the syncs, which carry a few KB. The runs do not separate the instances' links from the store's. With the profile `unknown`, slots were about 400 ms apart, against 60.

| Beyond the main job | Push p50 | p99 | Read from the store | What limited it |
|---|--:|--:|---|---|
| 3,000 pushes in 2 s among 4,000 clones | 438 | 797 | 13 GB | Full clones took 12 s at p99, mostly in sending. |
| 3,000 pushes among 2,000 clones on 1,000 instances | 737 | 2,170 | 22 GB | Each instance loads its own copies: 8.4 GB of uploads, and 2.8 GB of hints. |
| 1,000 small pushes a second for 60 s, each fetched | 729 | 1,540 | 56 GB, for 3.8 GB written | At p50, indexing took 166 and the commit 407. The machines were 58% idle. |
| 2,625 small pushes a second for 60 s | 663 | 1,120 | 0.6 GB/s | Slots are paced at 180 ms. |
| 500 pushes a second of realistic sizes for 90 s, each fetched | 813 | 17,000 | 83 GB, for 28 GB written | One front end lost 54% of its CPU time, so a tenth of the instances had round trips of 670 ms. They stayed in service. |

## How the table is measured

| Question | Choice | Rejected |
|---|---|---|
| Which upload and slot belong to a push? | Its log line names both, and the client's request ID finds that line. | The first upload of its instance after the POST. That fails behind a balancer, swaps concurrent pushes, and gives no slot. |
| Where do the phases of the commit come from? | The proxies' traces: when each upload, listing and slot took effect | Events logged by the combiner, as in a prototype. They are exact, but each change of the protocol must maintain them. |
| How do other machines' logs and `/proc` arrive? | A read-only monitor on each machine | A `Server-Timing` trailer, which shows every client the server's phases, and nothing of the machine |
| Must clocks agree? | No. Each offset is that of the fastest of 8 requests. | |

**`computing` is an upper bound,** because it is whatever an instance did not record as a wait. The first tables showed 86 ms of it in cold pushes, and 19% on MinIO.
Those were waits for the first state and for read-backs, which a request's log line had counted as `index` and `other`. Both now count as `sync`.
