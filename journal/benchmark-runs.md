# Benchmark runs on one machine

[docs/performance.md](../docs/performance.md) has the setup. Its older figures are from [the runs of 0.4.0](#the-runs-of-040), and [the time table](time-table.md#before-the-release-of-format-4) has the newer runs. In the earlier sections, "new" is commit `a276eed`, and "old" is
`6d53ec1`, the release 0.1.0. Each ran its own `packlog-bench`. Latencies are in milliseconds. No operation failed unless a row says so.

## The final runs of 0.2.0

`burst-clones` on a dedicated machine, alternating, after one run each that is not counted (772 and 350 ms).

| | `6d53ec1` | `30e62ab` |
|---|---|---|
| Push p99, ms | 539, 543, 624, 559, 548 | 362, 846, 351, 393, 374 |
| Depth-1 p99, ms | 389, 385, 401, 374, 370 | 386, 790, 405, 413, 389 |
| Depth-1 p50, ms | 135-139 | 190-197 |
| Blobless p99, ms | 590, 610, 712, 574, 614 | 749, 1,258, 782, 758, 800 |
| Full p99, ms | 638, 745, 806, 631, 698 | 840, 1,303, 842, 837, 857 |
| Server CPU, s | 53.7, 58.6, 61.3, 56.0, 56.2 | 37.7, 42.3, 39.8, 41.1, 37.5 |
| GETs | 25,678-28,511 | 21,979-23,560 |
| LISTs | 1,333-1,444 | 1,805-2,316 |
| Wait for the host's cores, s | 2, 41, 49, 15, 15 | 8, 49, 14, 11, 3 |

The run with 846 ms waited longest for the host, but so did one of 0.1.0 with 624 ms. It was not traced.

On `178718f`, not alternating:

| Workload | Runs |
|---|---|
| `burst-clones --stock-git`, push p99 | 758 ms as the first run on a new machine; 487, 509 |
| `burst-clones --store-latency s3`, push p99 | 355, 373, 370 ms |
| `single`, p50 | 175, 180, 174 ms |
| `steady` | p99 713, 690, 657 ms; $43.6, $43.1, $43.8 |

## `burst-clones`, alternating on a dedicated machine

| Version | Push p50 | Push p99 | Depth 1 p50, p99 | Blobless p99 | Full p99 | Server CPU, s | GET | LIST | R |
|---|---:|---:|---|---:|---:|---:|---:|---:|---:|
| Old | 492 | 758 | 141, 522 | 817 | 956 | 96.2 | 28,934 | 1,281 | 63 |
| Old | 387 | 545 | 136, 411 | 597 | 719 | 57.4 | 27,429 | 1,449 | 57 |
| Old | 374 | 563 | 137, 361 | 568 | 633 | 53.3 | 27,004 | 1,399 | 57 |
| Old | 390 | 557 | 137, 372 | 609 | 656 | 51.7 | 26,395 | 1,470 | 57 |
| Old | 384 | 557 | 139, 365 | 621 | 692 | 57.6 | 27,529 | 1,360 | 57 |
| New | 259 | 405 | 194, 428 | 895 | 873 | 52.1 | 22,897 | 2,169 | 57 |
| New | 267 | 387 | 194, 387 | 919 | 963 | 51.1 | 22,248 | 2,076 | 57 |
| New | 260 | 402 | 192, 395 | 921 | 1,010 | 49.0 | 21,595 | 2,055 | 57 |
| New | 262 | 394 | 191, 423 | 877 | 871 | 47.9 | 22,410 | 1,988 | 57 |
| New | 263 | 405 | 197, 441 | 935 | 973 | 54.3 | 22,527 | 2,031 | 57 |
| New, `--store-latency s3` | 222 | 344 | 104, 288 | 602 | 659 | 47.5 | 19,655 | 2,181 | 28 |
| The same | 223 | 350 | 109, 315 | 606 | 615 | 47.1 | 19,184 | 2,249 | 28 |
| The same | 219 | 387 | 111, 296 | 616 | 669 | 50.6 | 19,283 | 2,219 | 28 |
| New, `--stock-git` | 332 | 558 | 192, 447 | 906 | 963 | 53.6 | 25,870 | 1,971 | 58 |
| The same | 365 | 463 | 196, 450 | 1,006 | 1,101 | 54.8 | 26,318 | 2,027 | 58 |

At the median, the push p99 fell by 28%, the GETs by 18% and the server CPU by 11%, where the two ranges overlap. All three miss their targets of 385 ms,
15,000 GETs and two thirds of the CPU. **Clones got slower:** the p99 by 14% at depth 1, 51% for blobless and 39% for full clones. The median depth-1 clone
takes one more round trip, and there are 47% more LISTs. These runs do not show which change caused that.

## Other workloads on the dedicated machine

During the first four rows, its cores waited 192 s for the host's in 94 s; during each pair of runs above, at most 17 s.

| Workload | p50, p99 | R | Other figures |
|---|---|---:|---|
| `burst-clones --pushes 3000 --throttle --instances 100 --clones 1000` | 1,704, 2,950 | 139 | p99 of depth 1 2,331, of full clones 3,754; 24,860 GETs |
| `burst-clones --throttle-bucket` | 279, 447 | 58 | 21,645 GETs |
| `burst --pushes 10000 --spread 0s --throttle --instances 50` | 3,800, 4,984 | 143 | All within 5.02 s; 1.11 PUTs per push. Old: 3,848 timeouts |
| `burst --pushes 20000 --spread 4s --instances 50` | 4,693, 7,957 | 74 | All within 10.4 s, with the machine 87% busy. Old: 4,888 timeouts |
| `burst`, in 2 s | 266, 409 | 56 | $26.2 per million |
| `burst`, at once | 419, 546 | 74 | $23.1 |
| `land` | 2,878, 3,427 | 98 | 95 of 300 branches had no conflict |
| `land` | 2,806, **15,559** | 96 | 109 had none. [The tail](bugs/leads-scale.md#two-tails-of-15-s-in-land) was fixed before 0.2.0. |
| `sustained --rates 150 --duration 60s` | 311, 412 | 56 | 0.41 MB and 24 GETs per push. Old: 2.6 MB and 36 |
| `fleet --repositories 10000` | 337, 532 | 57 | 60 MiB resident. Old: 49 |
| `single`, beside `clone` | 186, 234 | 57 | $20.6 |
| `clone --peer --requests 30` | | | CPU over the peer's: 1/16 full, 1/20 blobless, 1/22 at depth 1, 1/3.9 incremental. Old: 1/14, 1/22, 1/31, 1/5.2 |
| `import` | 4,043 | 89 | 0.36 times `git index-pack` |

The old figures in this table are from earlier runs.

## On a machine with other work

These used commit `c3a47f9`, shortly before the new one.

| Workload | p50, p99 | R | Other figures |
|---|---|---:|---|
| `single`, twice | 186, 232; 191, 231 | 57-58 | $20.0 and $20.4; 122 and 121 GETs |
| `single`, old | 176, 226 | 58 | $19.8; 73 GETs |
| `single --rotate` | 268, 300 | 57 | $30.4; 482 GETs |
| `single --rotate`, old | 259, 313 | 56 | $28.8, so it also misses the target of $27; 350 GETs |
| `steady` | 430, 670 | 57 | $42.1 |
| `burst` in 2 s and at once, machine 100% busy | 305, 450; 1,048, 1,325 | 59; 154 | $26.3; $30.8 |
| `sustained --rates 150 --duration 60s`, 100% busy | 418, 2,670 | 92 | 0.38 MB per push |
| `wake`, push | 261, 292 | 57 | $49.48 per million, with two clones each |
| `clone --peer --requests 30` | | | 1/11, 1/12, 1/17 and 1/3.2 of the peer's CPU |
| `import` | 4,857 | 90 | 0.49 times `git index-pack` |
| `cost`, `caches` | | | As in docs/performance.md |
| `history`, at low CPU priority under a load average of 670 | | | **Failed:** a push reported an unknown outcome, because the store was unavailable |
| `fleet --repositories 10000`, under a load average of 340-770 | 67,483, 76,367 | 2,200 | **61 failures** in 7,500 operations; the first was a push with an unknown outcome |
| `burst-clones --pushes 3000 --throttle --instances 100 --clones 1000`, 89% busy | 4,877, 9,585 | 592 | p99 of depth 1 10,340, of full clones 12,224; 30,764 GETs |
| `land` | 7,027, **14,998** | 333 | 48,897 GETs |
| `land`, beside `history` | 2,270, 3,109 | 106 | 9,385 GETs |

## The report of version 0.1.0

300 agents push to one repository within 2 s, through 200 cold instances and among 2,000 clones: the push p99 is **538 ms** (median of 8 runs: 528-585),
with no refusal and nothing lost. Seven more runs, while the virtual machine waited for its host's cores, gave 630-967 ms and once 2,880 ms, with an R of 60-68 and 202 ms.
[benchmarks.md](../cmd/packlog-bench/README.md) describes the workloads, and [scale.md](../docs/scale.md) has the figures
from separate machines.

| Setup | |
|---|---|
| Machine | A virtual machine with 32 cores of AMD EPYC and 125 GB, shared by the instances, the store (versitygw on tmpfs), the proxy and the load generator |
| Instances | 200 processes, each with `GOMAXPROCS=2` and 82 MiB each of memory and disk cache; a random one per HTTP request; authentication on |
| Store latency | 30-80 ms per request. **R** is the mean round trip measured in the run: 56-59 ms, unless a table gives it |
| Repository | 100,000 objects, 20 MB and 1,050 refs, generated anew for each run. The files that agents edit stay at about 2 KiB |
| Peer | `git http-backend` 2.39 on the same machine, repacked with bitmaps and a commit graph, with no added latency |
| Command | `go run ./cmd/packlog-bench WORKLOAD --data /dev/shm/bench`, with the options in the tables |

A range covers several runs, and any other figure is one run. No listed run had a failed operation or a wrong answer. The figures are of commits `8709e21`
to `f8582c6`, and those marked ‡ of `9d03956` or before. A † marks a run on a machine with other work. The host has other tenants, and the slow outliers are runs in which R grew, so compare the milliseconds too. Nothing here was measured on a cloud store.

### Targets

The floor of a push is 3 R: advertisement, upload and log slot. With a random instance per request and a shared slot it is about
6.5 R at the median ([journal](commit-policy.md)).

| Workload | Figure | Measured | Target | Stretch | Result |
|---|---|---|---|---|---|
| `single`, 2 runs | p50 | 166-180 ms, 2.9-3.2 R | 3.3 R | | met |
| `burst`, in 2 s, 6 runs | p99 | 506-535 ms, 9.0-9.5 R | 12 R | 9 R | met |
| `burst`, at once, 6 runs | p99 | 447-625 ms, 8.0-9.1 R | 12 R | 9 R | met; stretch in 5 runs |
| `burst --strategies group` | p99 of `group`, in 2 s and at once | 12.7 and 12.2 s: at least 19 times the above | 14 times | | met |
| `burst-clones`, 8 runs | push p99 | 528-585 ms, 9.3-10.2 R | 18 R | 14 R | stretch met |
| | depth-1 clone p99 | 358-399 ms, 6.3-7.0 R | 18 R | 14 R | stretch met |
| `burst-faults`, 3 runs | p99 | 858-1,054 ms, 13.4-15.8 R | 27 R | 18 R | stretch met, except on [paused instances](#faults) |
| `steady`, 3 runs | p99 | 667-711 ms, 11.8-12.6 R | 14 R | 10 R | met |
| `sustained`, 5 minutes | pushes/s | 1,784; the peer 193 ‡ | 1,200, and twice the peer | 3,000 | met |
| | p99 | 857 ms, 13.6 R | 18 R | | met |
| | drift of p99, last window / second | 0.81 | none | | met, but [not on separate machines](../docs/scale.md) |
| `sustained --throttle`, 24 s | pushes/s, p99 | 1,125 and 1,954 ms | reported | | below the unthrottled targets |
| `trunk`, 3 runs | winners per old value | 1 | 1 | | met |
| | p50 of losers / winners | 1.14-1.20 | 1 | | **missed**: the winner is the fastest of 16 |
| `history` | sequential round trips and requests to list refs | 2 and 4-5 | 3 and 64 | 2 | stretch met |
| `history --pushes 500000` † | the same, on 300 branches | 3 and 5 | 3 and 64 | 2 | met |
| `wake` | p50 of depth-1 clone, full clone, push | 209, 196, 251 ms; 3.6, 3.4, 4.4 R | 7 R | 5 R | stretch met |
| `clone` | CPU / peer: full, blobless, incremental | 1/14, 1/22, 1/5.2 | 1/2 | 1/5 | stretch met |
| | CPU / peer: depth 1 | 1/31 | 1/10 | 1/50 | met |
| `import` | whole push / `git index-pack` | 3.4 s / 11.8 s | 1 | 1/2 | stretch met |
| | peak resident size | 302 MiB | 1 GiB | | met |
| `fleet` | push p99 at 10,000 and 100,000 repositories | 596 and 587 ms; 10.6 and 10.5 R | 11 R | | met |
| | mean resident size | 49 and 51 MiB | flat | | met |

| Cost | Measured | Target | Result |
|---|---|---|---|
| 1,000 idle repositories (`cost`) | no request; 12 goroutines; heap 2.8 MiB, against 2.2 MiB at the start | nothing | met |
| Settled bytes after 1,000 pushes (`cost`) | 27.8 MB, 1.09 times the result of `git gc` | 1.2 times, plus 1 KB per push | met |
| Requests per million pushes, with merges: `single` | $20; $27 with a random one of 200 instances per request (`--rotate`) | $25 | met on one connection only |
| `burst` | $24-26 in 2 s, $18-21 at once | $30 | met |
| `steady` | $42.27-44.99 | $45 | met narrowly |
| Settling after 1,000 pushes (`cost`) ‡ | 13 PUT and LIST, 4 GET | | |
| Resident size when idle (`cost`) | 29 MiB after the start, 35 MiB after serving 1,000 repositories | 40 MiB | met |
| The same after 750 operations a second on one instance † ‡ | 36-43 MiB; 51 MiB after saturation | | above 40 MiB: Go keeps metadata of its peak |
| Peaks of the caches (`caches`) | memory 113 of 128 MiB; disk 256 of 256 MiB | inside the limits | met |

The resident size is not bounded by the caches alone. Each clone in flight adds up to about 20 MiB, and the states of repositories in use stay in memory
beyond their cache's limit (5.5 of 2 MiB in `caches`).

### Bursts

300 pushes to 300 branches beside the peer ‡, in milliseconds (`burst --peer`, with and without `--stock-git`):

| Arrivals | Client | packlog p50 | p99 | Peer p50 | p99 |
|---|---|---:|---:|---:|---:|
| In 2 s | protocol-level | 360 | 474 | 87 | 139 |
| | stock git | 427 | 538 | 1,042 | 1,885 |
| At once | protocol-level (R 68 ms) | 442 | 526 | 527 | 637 |
| | stock git (R 78 ms) | 860 | 999 | 1,184 | 1,495 |

The peer waits for no store, so it is faster until its processes saturate the cores, which the stock git clients share. A lone push to a random one of the
200 instances (`single --rotate`) takes 246-250 ms (4.3 R) at p50, since that instance must first catch up with the log. With 10 MiB added to every
tenth push (`--large-pushes 30` † ‡), the p99 is 459 ms for the small pushes and 548 ms for the large.

The plots † ‡ show 300 pushes in 2 s under each [commit strategy](../docs/commit-protocol.md). `cooperative` is the default.

![Distribution of the push latency for each commit strategy and the peer](../docs/images/latency.svg)
![Push p99 against the number of instances](../docs/images/instances.svg)

#### Among clones

p99 in milliseconds. The instances start cold. The shapes `deep`, `wide` and `binary` were not used for tuning.

| `burst-clones` | Push | Depth-1 clone | Blobless | Full | R | Server CPU |
|---|---:|---:|---:|---:|---:|---:|
| `--peer`: packlog | 710 | 400 | 714 | 794 | 62 | 66 s |
| `--peer`: the peer | 3,108 | 14,097 | 18,240 | 20,838 | | 678 s |
| `--shape deep` | 580 | 371 | 674 | 674 | 58 | 76 s |
| `--shape wide` | 541 | 371 | 609 | 610 | 57 | 68 s |
| `--shape binary` | 570 | 390 | 585 | 565 | 57 | 63 s |
| `--minio` | 624 | 403 | 605 | 642 | 59 | 55 s |
| `--stock-git`, 4 of 6 runs | 617-833 | 365-470 | 637-821 | 653-896 | 58-65 | 55-62 s |
| `--stock-git`, the 2 slow runs | 1,251-1,333 | 673-728 | 1,040-1,106 | 1,232-1,408 | 78 | 68-72 s |

The slow runs with stock git **miss** 1 s. Their virtual machine was waiting for its host's cores, and the store slowed down with it.

#### Faults

In `burst-faults`, about 11 instances are killed and 11 paused, two combiners among them, and R is 64-68 ms. The p99 above includes the pushes that were
repeated after a lost connection. It excludes the 26-37 that were sent to a paused instance: they wait for it to resume, and take up to 4.4 s (65 R).

### Throughput

1,000 agents push back to back to one repository for 5 minutes (`sustained`):

| Run | Pushes/s | p50 ms | p99 ms | R | Live packs, median and last |
|---|---:|---:|---:|---:|---|
| Default | 1,784 | 547 | 857 | 63 | 1,703 and 1,976 |
| With files that grow from 2 to 10 KB ‡ | 1,591 | 616 | 923 | | 2,326 and 2,004 |
| On MinIO, 12 s, 2 runs | 1,033-1,049 | 843 | 1,825-1,929 | 79 | 1,259-1,663 and about 1,280 |
| The peer, 15 s ‡ | 193 | 4,170 | 12,205 | | |

In the default run the first 30 s had a p99 of 1,069 ms, and the other windows 693-923 ms. The machine was 84% busy, requests cost $8 per million pushes,
and the mean resident size was 161 MiB, with a peak of 1,010 MiB. With growing files the p99 drifts up by 20%. A third run on MinIO, with an R of 116 ms,
acknowledged about half as many pushes. On MinIO, `burst` has a p99 of 505 ms in 2 s, and 620 ms at once.

With S3's rates per prefix (`--throttle`), the 4.7 reads per push under `uploads/` cap one repository near 1,170 pushes a second.

![Acknowledged against offered pushes per second](../docs/images/throughput.svg)

The plot † ‡ is of `sustained --rates`, 8 s at each rate and 5 s for the peer.

### Reads

Server CPU per request on a warm instance (`clone --peer --requests 30`):

| Request | packlog | Peer |
|---|---:|---:|
| Full clone | 16 ms | 226 ms |
| Blobless clone | 7 ms | 164 ms |
| Depth-1 clone | 5 ms | 147 ms |
| Incremental fetch | 6 ms | 31 ms |

A cold instance after many pushes, before the repository has settled (`history`; sequential round trips and store requests):

| History | List refs | Depth-1 clone | Full clone |
|---|---|---|---|
| 50,000 pushes to 300 branches | 2, 4 | 3, 17 | 17, 122; 1.2 s |
| 50,000 pushes to 50,000 branches | 2, 5 | 3, 19 | 21, 142; 1.7 s |
| 500,000 pushes to 300 branches † (`--instances 4 --grace 20s`, on 5 cores) | 3, 5 | 4, 20 | 314, 2,910; 33 s |

A full clone needs a round trip for each 12-16 MB. Until the next repack, a cold fetch of 12 branches of the last history takes 288 round trips with a memory cache of
82 MiB, and 69 with 512 MiB ([journal](long-histories.md)). A cold depth-1 clone of an old tag of django takes about 22 ([survey](usage-survey.md)).

### Many repositories

250 pushes, 250 depth-1 clones and 250 creations per second for 10 s (`fleet`; p50 and p99 in milliseconds):

| Repositories | Push | Depth-1 clone | Creation | Mean resident size |
|---:|---|---|---|---:|
| 10,000 | 348, 596 | 292, 518 | 231, 297 | 49 MiB |
| 100,000 | 347, 587 | 297, 521 | 231, 295 | 51 MiB |

At both sizes the measured instances have just created 10,000 of the repositories. Memory follows those of the last two minutes, at about 8 KB for each
on the instance that created it.

## 0.3.0 against 0.4.0

`burst-clones`, commits `0da66602` and `0a6569ac` in turn on 32 cores, each with its own `packlog-bench`. The older one starts its instances before the store has latency.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Push p99, ms | 431, 395, 406 | 413, 389, 403 |
| Push p50, ms | 319, 294, 303 | 263, 273, 262 |
| Server CPU, s | 73, 41, 47 | 44, 41, 43 |
| Push p99 on MinIO, ms | 4,659, 883, 1,051 | 944, 1,216, 815 |

The p99 is unchanged within the noise. No run of 0.4.0 diverged on MinIO, but three runs do not prove that none will.

## The runs of 0.4.0

The last day's builds, in order: A precedes `f888670d`, which is B; C is `d88e4b96`, D `e7815d17`, E `f2282d24`, and F `72fb2566`, the final code. No operation failed.
Before its first run, each machine but the first wrote 56 GB to tmpfs and deleted it; the slow first runs of earlier sets did not recur. † marks 30 s or more of CPU steal.

| Workload | Push p99 of each run, ms |
|---|---|
| `burst-clones`, alternating with the next two rows | C: 459, 373, 402; p50 253-289 |
| `0da66602`, with the current `packlog-bench` | 430, 419, 380; p50 295-304; 43-45 s of CPU |
| `b1b295c`, with its own | 818, 771; 104-111 s of CPU. Its third run failed the start-up probe, and the repetition on another machine took 1,217. |
| `burst-clones`, later | C: 411. D: 393, 420, 431, 380, 396, 384, 382, on a host where all CPU times were a quarter higher. E: 369. F: 352, 387, 380. |
| D without [B's changes](catch-up-requests.md#a-second-attempt), alternating with D | 381, 391, 387, 384, 447, 389, 372: they gain nothing here |
| `--affinity` | C: 324, 323, 339. F: 331. |
| `--minio` | A: 903. D: 739, 845, 807, 736, 727, 712, 682, 666, 751, 728. E: 755, 846, 801. F: 818, 798, 748, 860, 666, 730, 778. |
| TLS, bandwidth and late visibility | C: 444, 442, 447 |
| `steady --duration 40s` at 1, 2, 5, 10 and 30 a second, as five clusters at once | C: 493, 568, 490, 514, 497 |
| `steady --duration 50s --seed 7` at 5 and 10 a second | D: 498, 500; without B's changes 534, 524 |
| `steady --affinity` | A: 291. C: 314. |
| `fleet --repositories 10000` | A: 38,000 †, 497, 498. C: 479. |
| `watchers`, event streams | A: 2,120 †, 491. E: 551 †. F: 495, 432, 589. |
| `watchers`, listings | A: 3,880 †, 563. E: 2,100 †. F: 5,210, 612, 3,540. |
| The same on F without `3181f09e`; without B's changes; without four changes to the admission limit | 908, 465, 938; 955, 634; 2,830, 6,410 †. Every run had listings of over 5 s, so no revert removes the cause. |
| `busy --throttle-bucket` | A: 528. E: 720 †. |
| `sustained` at 600; at 1,000; with affinity | A: 488, E: 483; E: 628 †; E: 2,190 †, F: 541 |

`--age`, `land`, `import` and `sweeps` ran on A; `history` and the large repository on B; the single loads of `noisy` on A and B; the other variants of the burst on E.
The overload, `clone` and the last runs of `cost`, `wake`, `single` and `noisy --loads all` ran on F, up to three at once. On B, all loads of `noisy` had peaked at 2,000 MiB.
`sustained --instances 24 --agents 5000 --rates 2500` saturated the machine on B, at about 1,150 pushes a second, and was interrupted.

### Other figures of 0.4.0

| `burst-clones`, release 0.4.0 | Runs | Push p99, ms | Server CPU, s | GETs | GB read |
|---|---:|---|---:|---:|---:|
| Default | 15 | 352-459, median 387 | 38-55 | 25,000 | 4.9 |
| `--peer`: the peer | 1 | 1,930 | 542 | | |
| [`--affinity`](affinity.md) | 4 | 323-339 | 26-29 | 8,100 | 0.15 |
| `--store-tls --store-bandwidth 90 --store-late-visibility` | 3 | 442-447 | 46-50 | 26,700 | 5.0 |
| `--stock-git` | 1 | 402 | 42 | 29,500 | 5.0 |
| `--store-tail 0.05`: 5% of the store's requests take 0.5-3 s | 1 | 625 | 41 | 28,100 | 5.2 |
| `--age 1000`: commits since the repack | 1 | 400 | 55 | 29,300 | 7.2 |
| `--age 10000` | 1 | 511 | 114 | 35,200 | 15.9 |
| `--age 1000 --main-rate 4`: the default branch moves | 1 | 383 | 77 | 47,600 | 8.3 |

The peer's clone p99 was 9.0 s at depth 1, and 12.6 s without blobs.

| Workload | p50, ms | p99, ms | Other |
|---|---:|---:|---|
| `steady --rate N` for 1 to 30 a second, with 0.4.0 | 308-362 | 490-568 | 31-36 requests per push; $39-57 |
| `steady --affinity` | 216-226 | 291-314 | 13-14 requests; $24 |
| `sustained --rates 600 --duration 20s` | 377-379 | 483-488 | 12-13 ms of server CPU per push; $10 |
| `sustained --rates 1000 --duration 20s` | 410 † | 628 † | 12 ms; $9 |
| The same with `--affinity` | 398; 497 † | 541; 2,190 † | 7-8 ms; $8 |
| `new-branches --ref-limited-tokens`: beside 50,000 branches | 295 | 505 | |

| Workload | Result |
|---|---|
| `fleet --repositories 10000`: 250 of each operation a second | p99 of 479-498 ms for a push, 529-539 ms for a depth-1 clone and 241-242 ms for a creation; 36-45 s † |
| `sweeps --throttle-bucket --duration 40s` | Push p99 445 ms while 35,000 repositories are due, and 441 ms otherwise |
| `noisy --duration 10s`: [one tenant beside another's heavy loads](instance-budget.md#results), with the store on disk | Push p99 at most 1.04 times that without them. All loads at once peak at 950 MiB, with a limit of 2 GiB. |
| `cost`: idle instances | No store request; 34-37 MiB resident after the start, and 42-46 MiB after serving 1,000 repositories |
| `cost`: settled bytes after 1,000 pushes | 1.24 times the result of `git gc` |
| `busy --throttle-bucket --affinity --rates 600 --duration 8s` | p99 369 ms †; 7 reads per push |
| `history`: a cold listing of 300 branches after 50,000 pushes; of 50,000 branches | p50 148 ms in 2 sequential requests; 291 ms in 3 |

`busy --shape small --throttle-bucket --rates 100,750,100,100,100,100,100 --duration 5s --windows 1` offers over three times what the bucket's quota admits, for 5 s. In three runs,
181-225 pushes a second complete while a backlog exists, except for 153-171 in the 5 s after the overload. [The backlog](store-overload.md#the-backlog) waits up to 36 s.

| Pushes that start | Before | Within 5 s after | 5-15 s after | 15-25 s after |
|---|---:|---:|---:|---:|
| p99, s | 0.5 | 12-15 | 0.7-0.95 | 0.5-0.7 |

One run each of [`mixed`](../cmd/packlog-bench/README.md#the-mixed-workload), on 12 cores of a shared machine whose host took up to half of them. No operation failed. [The journal](mixed-workload.md) has the settings and the windows.

| Workload | Result |
|---|---|
| `--scale 0.03 --duration 1h --windows 30` | Push p99 of the busiest repository: 827 ms in the first window, 734 in the last, and 4,000 in the host's busiest. Live packs rose from 35 to 108 with the data, and resident memory from 408 to 590 MiB. |
| `--scale 0.04 --instances 9 --affinity --failures kill,pause,cut-off,restart,backup,purge` | Push p99 of at most 1,370 ms in every 5 s. Fetches and large pushes that were in flight on a paused or cut-off instance waited for its 10 s. |
| `--scale 0.05 --merge-rate 80`: 4 merges a second | p50 1.7-2.3 s; 14% of the calls conflict |

### Large repositories

These builds precede `2e547ddc`. The table covers monorepos of `packlog-bench generate`, with a file per 20 objects and 10,000 commits since their import. Each figure is one run of a script's HTTP requests, on a loaded machine.
Each cold answer and the last warm one were compared with git's. Git had one pack with bitmaps, a second with the 10,000 commits, and a commit graph. The bucket of 3 million objects held each segment twice.

| Objects | 1 million | 3 million | 10 million |
|---|---:|---:|---:|
| **Warm server CPU in ms; git's in parentheses** | | | |
| Fetch of one commit | 4 (22) | 5 (19) | 8 (33) |
| Fetch of 300 commits | 43 (236) | 45 (300) | 80 (575) |
| Blobless depth-1 clone of a new commit | 9 (580) | 21 (1,245) | 73 (3,476) |
| Lazy fetch of a directory's files | 8 (46) | 10 (57) | 9 (134) |
| **Cold instance** | | | |
| Depth-1 clone: server CPU in s | 0.3 (8) | 1.2 (20) | 5.9 (43) |
| Depth-1 clone: bytes read per byte sent; the next reads none | 1.08 | 1.09 | 1.11 |
| Fetch of one commit: sequential store requests | 4 | 5 | 4 |
| Fetch of 300 commits: the same | 9 | 9 | 13 |
| A file: the same | 5 | 5 | 6 |
| Changed paths of 300 commits: the same | 5 | 5 | 8 |
| Merge of a branch 300 commits behind: the same | 17 | 12 | 17 |
| A file's history in s; git's CPU in parentheses | 1.1 (0.7) | 2.0 (2.2) | 2.8 (8.7) |
| 150 one-commit fetches in 2 s on 3 instances: p99 in s | 0.25 | 0.28 | 0.31 |

At 10 million objects, stock git's push creates its slot after 5 sequential requests on a cold instance, and after 3 on one that has served a depth-1 clone.
