# All traffic at once

**Problem.** Each workload had one kind of traffic, and kept a record of every push, so none could run a fleet's traffic for an hour.

**Decision.** [`packlog-bench mixed`](../cmd/packlog-bench/README.md#the-mixed-workload) checks with bounded memory, and its generators do not communicate.

| Check | Chosen | Rejected |
|---|---|---|
| A million branches | A sum of hashes per agent, compared with a listing of its prefix | A record per push: gigabytes in an hour |
| A `main` that the server merges | One blobless fetch per new value, applied to trees that share their nodes | Predicting it: the order of concurrent merges is unknown |
| 3 million events a second | The first stream decodes an event, and the others compare its checksum | Decoding JSON in every stream |
| Percentiles | Histograms with three significant digits | Samples: 0.8 GB in an hour |

## Measured

`74fe06f4`, `mixed --scale 0.2 --repositories 25000 --duration 36s`, three runs each on a quiet machine with 32 cores, which were 65-76% busy. No operation failed.
They used the shape `default`.

| p99 in ms | Random routing | Target | `--affinity` | Target |
|---|---:|---:|---:|---:|
| Push, busiest repository | 771-869 | 700 | 688-742 | 500 |
| Push, ranks 1-10 | 768-817 | 700 | 537-576 | 500 |
| Push, ranks 11-1,000 | 797-858 | 700 | 491-541 | 500 |
| Push, other ranks | 589-638 | 700 | 477-508 | 500 |
| Push, new repository | 445-522 | 700 | 409-424 | 500 |
| From push to fetch | 1,520-1,590 | 1,500 | 1,200-1,570 | 1,500 |
| Store requests per push, all traffic included | 30 | | 13 | |

## One hour

`mixed --scale 0.03 --duration 1h --windows 30` with random routing, shortly before `c453701d`, on 12 cores of a shared machine. The instances had `--memory-limit 2GiB --disk-cache-size 256MiB --grace 2m --sweep-interval 2m`.
None of 295,511 pushes failed, and every check passed. The CPU bounded the scale: 0.04 with sweeps every minute had used 8-9 of the cores. The store held under 31 GB, of 120 GB written.

| Minutes | R, ms | Push p99, ms: busiest; ranks 1-10; new | Push to fetch p99, ms | Live packs | Unoptimized MiB | Repositories that await collection | Mean resident MiB | Server cores |
|---|---:|---|---:|---:|---:|---:|---:|---:|
| 0-2 | 68 | 827; 810; 582 | 1,380 | 35 | 36 | 0 | 408 | 2.6 |
| 8-10 | 76 | 1,200; 1,120; 727 | 1,960 | 61 | 132 | 622 | 514 | 3.4 |
| 20-22, the worst | 119 | 4,000; 3,380; 2,170 | 6,470 | 111 | 611 | 1,574 | 587 | 2.9 |
| 36-38 | 65 | 788; 831; 506 | 1,310 | 98 | 83 | 902 | 566 | 3.9 |
| 48-50 | 66 | 761; 818; 562 | 1,420 | 93 | 32 | 331 | 610 | 4.3 |
| 58-60 | 64 | 734; 767; 491 | 1,240 | 108 | 44 | 971 | 590 | 3.9 |

- **Latency did not drift:** the last p99 of each class of pushes was 0.84-1.16 times the first. It followed R, since the hypervisor took 1-5.5 of the cores. Over the whole hour the busiest repository's p99 was 2,010 ms, and no window met 700.
- **Live packs tripled,** because each 200-384 MiB of pushes leaves a segment. With segments of 40 MiB, 184 live packs cost a push no more time than 47. Thousands of segments were not measured.
- **Memory rose by 45% and CPU time by half,** most of it in the first 15 minutes, as sweeps began and the state cache filled. In the second half hour memory rose by another 6%.
- One repository has one repack at a time, which took 11-17 MB/s here. Above that push rate, a fifteenth of scale 1, the unoptimized packs must grow.

Two earlier runs were stopped after 8 and 10 minutes, with sweeps every minute. The first showed 31% of the CPU time in the [garbage collector](server-runtime.md#headroom-above-a-large-heap).
It had 4 merges a second, which add binary files to `main`, so its sparse checkouts grew and their p99 doubled. In the second, push p99 rose from 617 ms to 708-991 as the cores became busy.

## Failures

`mixed --scale 0.04 --instances 9 --affinity --duration 175s --windows 35 --failures kill,pause,cut-off,restart,backup,purge`, one run on 12 cores of a shared machine. No operation failed, and every check passed.

| Failure | Worst p99 of a class of pushes in 5 s, ms | If the first retry keeps the repository's hash |
|---|---:|---:|
| None | 735 | |
| 3 of 9 instances killed | 765 | 761 |
| Paused for 10 s | 1,200 | 1,440 |
| Cut off from the store for 10 s | 1,370 | 1,250 |
| Rolling restart | 906 | |
| Backup, 30 s | 1,190 | |
| Purge, of whose 90 s the first 20 had load | 1,060 | |

Keeping the hash gained nothing, and was not adopted; that run was stopped during its final checks. HAProxy repeats neither a fetch nor a push above 256 KiB, so those that were in flight waited for the paused or cut-off instance:
the slowest push took 10.7 s, and fetch p99 was 11 s in the window in which each of those failures ended. Aborting fetches would also abort the clones of a draining instance.
Each failure can kill the running repack, so the unoptimized packs grew from 100 to 800 MiB. An earlier run had a push p99 of 4.9 s in a brown-out, before hedges were refunded.

## Merges

Merges lagged behind their rate, and many conflicted. The workload was wrong twice: the shape `default` has 1,500 files where the target has 500,000, and a conflict used up an arrival. At 4 arrivals a second:

| Repository | Conflicts | Merges a second | p50; p99 of a merge, ms |
|---|---:|---:|---|
| 1,500 files | 72% | 1.1 | 1,110; 1,730 |
| **50,000 files, and the next branch after a conflict** | 14% | 4.0 | 1,700-2,290; 2,680-3,450 per minute |

The server has a limit too. On separate machines at scale 1, with a saturated store, round trips of 110-210 ms and 5,000-15,000 live packs, 186 of 301 calls got 504 after 15 s.
An attempt then outlasts the fixed takeover delays of 1.5-6 s, so every call builds the whole batch, with up to 7,000 reads, and the call with the oldest request times out first.
That was [partly fixed later](bugs/merge-calls-time-out-on-saturated-store.md). A call now takes the slots that it has synced from the cache, which saves it a round trip per batch; the gain was not timed.

## Drift at high push rates

`sustained --agents 5000` on 12 cores, one run each. They cannot offer 2,500 pushes a second, so these runs reach the limit of the CPU at a lower rate.

| Commit; instances; rate | Push p99 per window, s | Live packs, peak |
|---|---|---:|
| `7379acaa`; 3; 1,000 | 0.8, 0.9, 1.4, 1.5, 2.4, 7.4, 17, 29, 35, 42; goodput fell to 377/s | 3,056 |
| `c453701d`; 3; 1,000 | 1.3, 1.9, 5.1, 9.1, 14, 21, 25, 32, 40, 48; goodput fell to 649/s | 3,622 |
| `c453701d`; 3; 600 | 0.65, 0.68, 0.79, 0.86, 0.86, 0.94, 0.93, 0.88, 0.84, 0.88 | 725 |

Profiles show two effects, which fit the [late rise of latency and live packs](bugs/leads-scale.md) in 0.2.0. That run itself was not profiled.

1. **A push gets more expensive for the first minutes.** An agent's files spread over its earlier uploads, so a push goes from no read to 2.5. The recent pushes, which each push scanned, also grew to 114,688. The cost then levels off, as in the last row.
2. **Near the limit of the CPU, the cost fed back.** Live packs are the push rate times the duration of a pack merge, and each request did work for each live pack. So late merges took the CPU time that the merges needed.

| Work per request | Share of the instances' CPU time | Change |
|---|---:|---|
| A table of all packs' filters | 23% or more | [One table per slot](full-target.md) |
| The order of the live packs | 27% at 10,000 packs | One order per state, from which a request copies ranges |
| A scan of the recent pushes | 6% | A map by ref |

None of the three is in the later profile, and overload now costs less goodput. The second row is still overloaded, and from its first window, on a host that was busier: the server needs 8 ms per push, and the store, proxy and generator 5.6.
The largest remaining share, 13%, is the search of up to 48 cached indexes for a thin push's bases.

## Found only in combination

| Combination | Symptom | Cause and change |
|---|---|---|
| Sparse checkouts and thin pushes | A lazy fetch waited 0.7 s on average and up to 2.4 s, without a store request | A fetch whose wants lie in 16 small packs waits for their merge, and each new upload has copies of `main`'s blobs as delta bases. A filtered fetch that wants no branch no longer waits. The wrong first guess was the pacing of bulk clones, which starts at 512 wants; it is exempt from that too. |
| Ref-limited tokens and a million branches | 28% of the server's CPU time | Each advertisement ranked all refs that had changed since the last ref table. A state now inherits the ranking, and adds only the later changes. |
| A brown-out and hedging | Hedging stopped | [Winning hedges are refunded](store-hedging.md#a-brown-out). |
| Event streams and affinity | All streams of a repository used one instance | [They have their own count](affinity.md). |
