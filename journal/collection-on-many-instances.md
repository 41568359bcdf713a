# Collection and pruning on many instances

## Problem

`packlog-bench mixed --scale 1 --affinity` ran for 6 minutes on 67 machines at `512c699c`: 200 instances, 1,000 pushes a second to one repository, `--grace 30s --sweep-interval 10s --retention 2m`.
Collection deleted 409 GB in 4.2 million keys, although only 140 GB were written. No pruning of that repository committed a `retire`, and its stored bytes grew to 74 GB.
With 12 instances on one machine they had [leveled off](pruning-throughput.md), but that run had `--error-rate 0`.

## Causes

| Cause | Evidence |
|---|---|
| **A claimed pruning had the request class of sweeps.** The store answered 0.5% of the attempts with 503. A burst of reads then activates the [limit of that class](store-overload.md), which stays active while a request waits, and falls by a quarter for each throttled attempt of the instance. | Pruning sent 10,195 GETs, and was due for about 260 s: 39 a second, or 4 at a time at 90 ms. In the goroutine dumps of 28 machines, 822 slot reads of scans waited for a permit. |
| **Only pages of a sweep were claimed.** A busy repository appears on one page per shard of `uploads/`, and under `due/` until a collection of it ends. Its collections, slowed by the same limit, overlapped without bound. | 53 fences; the deleted bytes |
| **Overlapping sweeps visited the same small repositories in the same order.** A page of 1,000 takes minutes, and every later sweep lists the marks that remain. | 15,000 to 30,000 repositories awaited a visit. The share of duplicates was not measured. |

A wrong guess: that collection's scans caused the 128 GB of reads with the cause `log`. A sweep's requests have the cause `collection`, which read 7.4 GB.
The scan of a pruning needed no change either: it reads 32 slots at a time, and the repository wrote 3.3 a second.

## Design

| Part | Choice | Instead of |
|---|---|---|
| Collection claim | A sweep that has listed 1,000 keys of a repository needs a claim for its deletions. It is renewed like that of a repack. Without it, the visit delivers events and ends, and leaves every mark, as a crash would. `gc` and purges ignore it. | A claim for every visit: two more writes for each of 384,000 collections. A threshold on the live packs: it misses a deleted repository. |
| Its extent | Only the listing, the scan for retirements, the fence and the deletions. Another visit prunes, expires refs and advances queues meanwhile. | One claim for the whole visit, which makes pruning and deletion wait for each other |
| Request class | A claimed collection or pruning has the class of compaction, which yields at 5%. One instance per repository runs it, and it must keep up with the pushes. | A higher threshold for all sweeps, whose number of requests in flight grows with the fleet |
| Overlapping sweeps | Each sweep shuffles the visits of a page. A visit that starts after the next sweep has begun first reads its first mark, and is skipped if that is gone. | Abandoning a page when the next sweep begins, which lowers the rate of visits when it is already too low |

No rule of deletion has changed.

## Results

In virtual time, from `overlapping_sweeps_test.go`. Each row depends on one part.

| Scenario | Without that part | With it |
|---|--:|--:|
| Keys deleted when 12 sweeps overlap on 1,500 orphans | 18,000 | 1,500 |
| A pruning with 1,000 slots to scan, at 150 ms per request and 3% throttled; 12 runs, s | 33-70 | 10.3-11.0 |
| Collections when 6 sweeps overlap on 160 repositories (both shuffled) | 463 | 253-255 |

At 2.5% the limit became active in only two of four runs, which took 48 and 52 s.

With all parts, one run each on a shared machine. It reproduces the repeated collections, but not the stalled pruning. **The run on separate machines was not repeated.**

    export PACKLOG_ALLOW_SHORT_PERIODS=true PACKLOG_SWEEP_INTERVAL=5s PACKLOG_GRACE=20s PACKLOG_RETENTION=40s PACKLOG_MEMORY_LIMIT=1GiB PACKLOG_DISK_CACHE_SIZE=0 GOMAXPROCS=4
    packlog-bench mixed --seed 1 --shape default --instances 12 --agent-branches 400 --branch-lifetime 10s --checkout-rate 0.2 --old-fetch-rate 0 --streams 0 --repositories 1 \
      --fleet-rate 0 --creation-rate 0 --slow-rate 0 --merge-rate 0.2 --push-rate 200 --agents 800 --duration 170s --small-pushes --store-latency 60ms-120ms --breakdown

| | Before | After |
|---|--:|--:|
| Collection's reads per push; MB | 0.48; 77 | 0.13; 21 |
| Deletion requests; their MB | 572; 71 | 316; 21 |
| Pruning's MB read; purge records written | 852; 4 | 1,461; 9 |
| Stored MiB in the last six windows; drift | 580-700; 0.95 | 1,089-1,325; 0.97 |
| Push p99, ms | 1,060 | 1,380 |

More is stored. The probable cause is that a claim lasts 20-40 s, and so delays a deletion by up to that long, which matters only with periods of seconds.
Whether pruning read more because it ran more often or because attempts were superseded was not determined. A sweep now logs each superseded attempt.

## What remains

- Overlapping sweeps can still repeat a collection whose listing has fewer than 1,000 keys, such as the end of a long one: 2,500 repeated deletions in a variant of the first test with a minute per call.
- A collection of a busy repository is not incremental. It reads the slots of one grace period, and lists `packs/` and the expired uploads. The claim limits that to one instance, and to once in 20 s.
- One instance deletes a repository's keys, at most 1,000 per round trip. That bounds the sustained rate of pushes whose garbage is collected.
- A repack or regrouping that a sweep starts still has the request class of sweeps.
