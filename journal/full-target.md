# The full target on separate machines

## Questions

One machine with 32 cores is 65-76% busy at a fifth of [the mixed workload](mixed-workload.md), so it cannot answer these:

1. What are the push p99 of `burst-clones` and of `mixed` at scale 1 for 10 minutes, on 200 instances, with random routing and with affinity? If something saturates, what is it, and which scale holds?
2. Does push p99 stay within 2 s, with nothing lost, when a third of the instances' machines fail under that load and return with empty caches?
3. Are latency, memory and start-up the same with 4 million stored repositories as with 100,000?
4. Does one repository take 7,500 pushes a second for 60 s at a p99 of 1 s?

## Size of the cluster

A machine has at most 8 cores and 32 GiB, and its link carries about 350 MB/s. Five times the run at scale 0.2 gives 750 MB/s of writes, 1.4-2.1 GB/s of reads and 1 GB/s of events.
With links at most 60% used, that needs 12 store shards, 14 front ends and 12 generators. 200 instances of 4 GiB need 25 machines.
The first runs are short and use a million objects, to find the bottlenecks. Question 3 needs memory in the store and little bandwidth.

## The first attempt measured the test store

On `2e547ddc`, with versitygw on 12 shards, `burst-clones` had a push p99 of 1,200 ms at R = 68 ms, and `mixed` never started: creating its 100,000 repositories
saturated the store, at a mean round trip of 400-1,900 ms. Each of 460,000 listings went to every shard, at about 1 ms of CPU time each, and the sweeps' listings of `uploads/`,
which walk directories, timed out. One front end ran out of file descriptors.

`store-shard` now keeps keys in a B-tree in memory, and a small repository on one shard. It stripes content over all shards, because 14 front ends that read a new pack of 200 MB
would occupy one shard's link for 8 s. The second cluster asks the same questions of that store, with 10 shards.

## The second attempt saturated the instances

Shortly before `f793a254`, on 25 instance machines, `mixed` at scale 1 and 7,500 pushes a second both timed out, with 23,000-28,000 live packs. Some machines waited up to 67% of the time for their hosts.

| Share of the instances' CPU time: `mixed`; peak | Cause | Change |
|---|---|---|
| 28%; 60% | Each request ordered all live packs, and built a hash table of their filters. Late merges made requests slower, and so merges later. | Requests share one table per slot. With 20,000 uploads, a list and 30 lookups take 1.7 ms instead of 10.9. |
| 10%; none | Each stream encoded the same page of events. | One encoding per instance. Not timed alone. |
| About half of the bytes read in `mixed` | Without a tree snapshot, a lazy fetch of 90 blobs read 70-190 uploads, which had copies of them as delta bases. | IDs that match more than 16 uploads are searched in the segments first. Not timed alone. |

The third cluster asks whether these changes suffice, and answers question 3. It has 40 instance machines and 18 front ends, whose links had reached 373 MB/s. It starts 8 spare machines, and releases the 8 with the most steal time.

## The third attempt saturated the store's links

On `d1585bbd`, `mixed` at scale 1 with random routing read 2.8-4.7 GB/s in 90,000-105,000 requests a second. R was 110-210 ms, and one front end had 63% steal time. The instances' machines were 60% busy instead of 84%.

At 7,500 pushes a second, filter tables still took 36% of the CPU time. The wrong guess was that requests have equal runs: each omitted its own ref's uploads, and cached those variants too.
The runs now keep such packs, and a lookup skips them.

The remaining questions need two clusters. The fourth runs `burst-clones`, and scale 1 with affinity for 10 minutes, followed by the loss of machines; its 18 shards can hold the 550 MB/s of writes even if nothing is collected.
The fifth runs random routing at a scale that the links carry, and the peak rate.

Affinity saturated the same links within a minute. The fourth cluster is therefore divided into two fleets, which run scale 0.3 with each routing at the same time, and it also takes over the questions of the fifth.

## The final runs

[The figures](#the-figures) are below. The four clusters took 803 core-hours.

- **The checker became the bottleneck.** It fetched each new value of `main` in turn, more slowly than the server merged, and checkouts waited for their check until arrivals were dropped.
  The first guess was a wrong answer, but the servers logged no error. It now fetches the current value, and the repetition dropped none.
- **Two final checks were cut short** by the next run: that of the first loss of machines, which was therefore repeated, and most of the peak's.
- **Affinity did not reduce the reads at scale 1.** Presumably the slow store raised the number of active requests, and HAProxy then spread the busiest repository over all instances.
- **The peak improved from about 3,500 to 7,000 pushes a second** in its first 30 s, with the skipped packs, a [shared pack order](mixed-workload.md) and other changes. None was measured alone, and the machines differed.
  Its profile is now flat: garbage collection 14%, the pack order 6%, `keys.GetIdentity` 5%. Why the pack merges lag was not traced.
- **A probe of steal time predicted little.** One of the best machines later had 63%.
- `burst-clones` had a push p99 of 929 ms on the second cluster, with 25 instance machines.
- **10 million objects were not run.** Their import and first collection take 41 minutes on faster cores. Checkouts of 2.4 MB at 50,000 files would also need about 7 GB/s at ten times that.

## The figures

### Method

| Role | Machines | Content |
|---|---|---|
| Instances | 40 | 200 instances with `GOMAXPROCS=4` and a disk cache of 2-3 GiB. For `mixed`, also `--grace 1m --sweep-interval 1m`. |
| Store shards | 8-18 | `packlog-bench store-shard`, in memory |
| Store front ends | 14-18 | `packlog-bench store-frontend`, and the fault proxy at 30-80 ms per request, without S3's request quotas |
| Generators | 12 | `packlog-bench`. With `--affinity`, each has its own HAProxy, with `div(3)` in place of `div(32)` because it sees a twelfth of the requests. |

[Development](../internal/dev/README.md#several-machines) has the command of each part, and [benchmarks](../cmd/packlog-bench/README.md) the workloads. Each generator runs:

```sh
packlog-bench WORKLOAD --ready-file ready.json --start-at TIME --push-generators 12 --generator INDEX
```

The instances restart before each run. R is the mean store round trip at the proxies. A p99 is an upper bound, pooled from the generators' percentiles; that of a window is the worst generator's.

### A burst among clones

`burst-clones` on commit `076ca464`, with one generator of pushes and 11 of clones. No operation failed, and R was 60-64 ms. Both targets are missed.

| Routing | Push p50 | Push p99 | Target | Depth-1 clone p99 | Read from the store |
|---|---:|---:|---:|---:|---:|
| Random, two runs | 297, 349 ms | 482, 652 ms | 370 ms | 677, 748 ms | 4.9, 5.2 GB |
| Affinity, one run | 288 ms | 535 ms | 330 ms | 1,160 ms | 0.4 GB |

### The mixed workload

The busiest repository has **a million objects and 50,000 files**, freshly repacked. The target's 10 million were not run.

#### Scale 1 does not hold

| | Random, 90 s, `d1585bbd` | Affinity, stopped after about a minute, `076ca464` |
|---|---:|---:|
| Push to the busiest repository, per window of one generator: p50 | 1.0-2.6 s | 1.2, 2.6 s |
| The same: p99 | 4.1 s, then the timeout of 15 s | 6.5, 16 s |
| Store reads | 2.8-4.7 GB/s | 3.4-3.6 GB/s |
| R | 110-209 ms | 121-159 ms |
| Mean CPU use of the instances' machines | 60% | 52% |

The links of the test store's front ends saturate. But packlog also reads 14-23 times the 200 MB/s that clients push, because each instance loads its own copies.
Pack merges then fall behind, to 15,000-20,000 live packs, and most merge calls time out. Whether a faster store would carry scale 1 is unknown.

#### Scale 0.3 holds, above the latency targets

That is 825 pushes and creations a second, on 60 instances and 20 machines, with half of the store's machines and six generators. No scale between 0.3 and 1 was run. R was 68-70 ms.

| p99 in ms | Random, 10 minutes | Random, 6 minutes | Target | Affinity, 6 minutes, with [lost machines](#losing-a-third-of-the-machines) | Target |
|---|---:|---:|---:|---:|---:|
| Push, busiest repository | 1,630 | 1,930 | 700 | 1,240 | 500 |
| Push, ranks 1-10 | 1,190 | 1,480 | 700 | 850 | 500 |
| Push, ranks 11-1,000 | 1,290 | 1,440 | 700 | 776 | 500 |
| Push, other ranks | 1,110 | 1,350 | 700 | 778 | 500 |
| Push, new repository | 674 | 1,150 | 700 | 612 | 500 |
| From push to fetch | 3,040 | 3,640 | 1,500 | 2,180 | 1,500 |
| Sparse checkout | 3,100 | 6,370 | | 2,420 | |
| Merge call | 8,170 | 8,930 | | 5,830 | |

- The 10-minute run is of `076ca464`. **Its generators dropped about 20,000 of 54,000 checkouts,** because their checker fell behind. The 6-minute runs, of a build shortly before `72fb2566`, have that fixed, and the random one had no failure.
- The final check of all three found every acknowledged push.
- The busiest repository's p50 was 580-601 ms. In the 10-minute run, its p99 per 20 s was 1.2 s in the second window and 1.3 s in the last, with peaks of 3.4 and 4.1 s.
- Instances held about 1 GiB with random routing, and 0.5 GiB with affinity. Together they used 24-31 and 13-25 cores.
- **Maintenance fell behind.** The busiest repository's unoptimized bytes grew by 48 MiB a second, about the rate of its pushes, to 28 GiB. Its live packs rose from about 300 to 500, and the repositories that awaited a sweep from 5,500 to 16,000.

### Losing a third of the machines

In the run with affinity, 7 of the 20 machines stopped answering after 3 minutes, without closing their connections. They returned 60 s later with empty caches.

| | Result |
|---|---|
| Push p99 per 20 s, in the two minutes from the loss | 1.2-1.45 s in the busiest repository, and at most 1.0 s in the others. The target is 2 s. |
| Acknowledged pushes that were lost | None of 297,000 |
| Failed operations | 284. Two pushes and 51 fetches reached the clients' timeout of 30 s, and 229 checkouts did so or were dropped by a waiting generator. |
| Event streams on the lost machines | **Up to 91 s late** with that run's HAProxy file, and then resumed without a gap. The current file closes them after 15 s, which was not measured on separate machines. |

In an earlier run of 12 minutes, one generator saw a push p99 of 1.1-1.7 s around the same failure, and 6.1 s in one window without any. It had 2,025 failed operations,
with the slow checker. That run was stopped during its final check, so it has neither a verdict nor a list of those errors.

### The peak rate

**7,500 pushes a second to one repository are not sustained.** `sustained --rates 7500 --agents 15000 --duration 60s --timeout 30s` ran once, on the build of the 6-minute runs.
About 7,000 pushes a second were acknowledged for 30 s, and then fewer: 414,000 of 450,000 in about 105 s, while 3,971 failed. Three of the 12 generators wrote their reports before the cluster was reset:

| Seconds | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---:|---:|---:|---:|---:|---:|
| Push p99; the target is 1 s | 1.3 s | 1.8 s | 4.1 s | 8.3 s | 16 s | 23 s |

This limit is packlog's, since R stayed at 64 ms. Pack merges fell behind, to 118,000 live packs, and the CPU time of a push grows with their number. The slowest machine was 92% busy, against a mean of 62%.
