# Running on separate machines

## Why

On one machine, bandwidth is free, no packet is lost, and all processes share one clock. 200 instances on 25 or 50 machines test what that
hides. [docs/scale.md](../docs/scale.md) has the current figures, and [a later entry](object-layer-on-separate-machines.md) their time tables. The machines are virtual, and their traffic passes through
user-space tunnels. Unless a commit is named, the figures here are of the first release's server.

## What one machine hid

| Finding | Result |
|---|---|
| A saturated link failed 286 of 2,300 operations | Fixed: [congested-store.md](congested-store.md) |
| A wrong clock would have failed every store request | Fixed: [clock-skew.md](clock-skew.md) |
| The checker's search timed out with 400 clients | Fixed: [history-checker.md](history-checker.md) |
| The benchmark waited 30 s for "idle" instances, because scraping 200 of them costs more CPU than its threshold | It waits only for the store's writes to end |
| Each MB that a cold instance reads delays its first push | Reduced: [cold-reads.md](cold-reads.md), and [below](#the-gaps-to-one-machine) |
| MinIO loses an acknowledged write in a power loss | `MINIO_FS_OSYNC=on` prevents it: see [below](#a-power-loss-loses-acknowledged-writes) |
| Every loser of a sweep claim listed every later page, which overloaded MinIO | Fixed: [sweeps.md](sweeps.md), and [below](#sweeps-overloaded-minio) |
| Contending instances list the uploads at the same time | Open: it limits [one store machine](#the-burst-at-once-on-one-store-machine) and [MinIO](#minio) |

## The first attempt measured the test setup

It had one store machine and one load generator, with 8 cores each. A plain HTTP download ran at 70 MB/s between two machines, at 75 MB/s with
four connections, and at about 300 MB/s from one machine to 25. `burst-clones` reads 4.9 GB from the store and sends 11 GB to its clients
in 10 s, half of the former in the first 3 s. So it needs about 2 GB/s from the store at the peak, and 1.1 GB/s into the generators.

| | One store machine, one generator | 4 shards, 16 front ends, 17 generators |
|---|---|---|
| `burst` at once, p99 | 1,050 and 1,159 ms (R 171, 138 ms) | 682 ms (R 70 ms) |
| `burst-clones`, push p99 | 14.7 s | 1,133, 1,393 and 1,440 ms |
| `burst-clones`, depth-1 clone p99 | 31.7 s | 970, 1,098 and 1,160 ms |
| `sustained` | 717 pushes/s, p99 2,399 ms | 1,300 pushes/s, p99 1,394 ms |

Both columns have 25 instance machines with 2 cores. With the proxy on a machine of its own, all traffic had passed through one tunnel, and
even the burst in 2 s took 1,112 ms (R 93 ms) against 618 ms, though on an older build and an unsettled repository.

## A store that is not the limit

It must keep exact put-if-absent, ordered listings and deletion, since the history checker runs on it.

| Option | Verdict |
|---|---|
| Caching proxies before one store, with a conditional request for each read | Spreads the bytes, but all 12,000 requests a second of `sustained` still reach a machine that was 81% busy at half that rate. Not measured alone. |
| Shards by key, with merged listings | Spreads the requests, but the main job reads one pack, and 200 instances read each slot: one link again. Not measured alone. |
| Shards by top-level prefix, which needs no merging | `uploads/` gets about two thirds of the requests. Not built. |
| Caches without revalidation | A deleted pack would stay readable, which hides the faults of collection. Not built. |
| **Shards behind revalidating caches** | Built as `dev-frontend`, in 280 lines. It passes the store conformance suite. |

Every request reaches the shard of its key. Concurrent misses wait for the first one and then revalidate; sharing its response would give
them a value from before their own start. In `burst-clones` the front ends send 4.9 GB and the shards about 0.2 GB.

- **The front ends load the repository's pack before the run,** as a cloud store would hold it on many servers. Without that, 16 misses for each
  range share one shard's link (338 MB/s at the peak), and push p99 was 1,129 ms against 833 to 1,007 ms. The instances stay cold.
- **Listings do not scale,** because each goes to every shard.
- **An instance has one front end,** so a combiner's 1,700 requests a second all go there. With 4 cores that machine reached 94%.
- A full cache refused the pack on one front end, whose shard then sent every byte. Copies now expire after 30 idle seconds.

The generators share a start time and nothing else. A channel for acknowledgement times would have allowed the usual freshness check, but
needs clocks that agree within a millisecond. Instead a value counts as acknowledged once a listing has shown it, which also made the check
on one machine stricter.

## The gaps to one machine

**The tunnels add to every round trip.** R is 60 to 65 ms instead of 56 to 59, and an instance's own mean was 74 ms in a run with R = 70 ms.
With 8 ms less injected latency, most of the burst's gap disappears (50 machines):

| `burst`, p99 | One machine | 30-80 ms injected | 22-72 ms injected |
|---|---:|---:|---:|
| In 2 s | 539-570 ms | 659, 659 ms | 594 ms |
| At once | 480-522 ms | 659, 667 ms | 556 ms |

**A cold instance's first second is bound by its machine.** 200 instances read 2.6 GB of the pack in 3 s. A flow moves about 100 MB/s, and
receiving through the tunnel costs CPU: the busiest half second of a typical machine was 83 to 94% with 8 instances on 2 cores, and 56 to 67%
with 4. Commit `dfe7edc` reads less before a push or a depth-1 clone; its runs came later, on more shards, and did not alternate with the others.

| `burst-clones`, p99 in ms | Push, 25 machines | Push, 50 machines | Depth-1 clone, 25 | Depth-1 clone, 50 |
|---|---|---|---|---|
| First release | 1,133, 1,393, 1,440 | 833, 923, 1,007 | 970, 1,098, 1,160 | 675, 757, 873 |
| `dfe7edc` | 1,052, 1,549 | 747, 748, 838 | 651, 711 | 563, 578, 582 |

In the run with 1,549 ms, slots came 280 and 360 ms apart instead of 60. A combiner that is slow but still writes is not replaced.
The same commit made a warm burst read 500 to 720 MB instead of 30 to 50, which `730e0ea` had corrected.

**Hosts are shared.** A virtual machine that wakes often can wait for its host 30 to 50% of the time, while a test that keeps its cores busy
shows 1%. One such shard took `sustained` from about 1,300 to 384 pushes/s within a run, and a `burst-clones` with six machines at 27 to 37% had a push p99 of
1,814 ms. So every run records the steal time of every machine.

**The runs of `2cc853c`** [below](#earlier-figures) have instance machines with 4 cores and front ends with 8. There, 25 and 50 machines give the same `burst-clones`
and `sustained` within their spread, so the instances' links no longer decide. A trial run before them, on the machines that were then replaced, and apparently without the
pack on the front ends, had a push p99 of 868 ms and a depth-1 clone p99 of 900 ms.

### The burst at once, on one store machine

Its R of 138 to 171 ms had been unexplained, because the store's CPU averaged over a second was below a third. Three new runs gave R = 81, 91 and
110 ms and a p99 of 787 to 880 ms. The proxy's trace shows about 150 instances that lose the race for a slot within 200 ms, and 350 listings of the
uploads, of 80 KB each. For the next 300 ms every kind of request takes up to 400 ms between the proxy and the store, over loopback, and the
machine is 81 to 86% busy over half a second. On shards the same burst has R = 63 to 70 ms.

### Wrong guesses

- **Connection set-up, the listen backlog, or retransmission** for that burst. The kernel counted no backlog overflow and no retransmission timeout.
- **"The combiner's estimate of R is inflated by its own manifest reads,"** since slots in `sustained` were at times 300 ms apart. Those reads are not
  sampled. Logging showed an interval of 120 to 140 ms that rose only while the combiner's front end was saturated.

## Clones scale with the machines

With 12 generators, 25 machines served hardly more depth-1 clones than 15 (1,338 against 1,236 a second). The link counters showed each generator
receiving 300 to 480 MB/s while the instances' machines had spare capacity; 24 generators gave 1,827. Without the counters this would have passed for a
limit of the product.

The repetition on 4-core machines was limited in another way. Closed-loop clients that choose at random all end up waiting for the slowest machine: with one
that waited over 50% of the time for its host, 15 and 25 machines served 449 and 1,124 clones a second, with a p99 of 12 and 7.6 s, while 5 others served 613. That
machine was replaced for the figures of `3014c73` below. In between, a series was discarded because about half of its generators had not finished importing at the start time.

## Faults

No fault needed a change beyond the clock. A paused, destroyed or cut-off machine holds nothing that the others wait for.

With `--sweep-interval 10s`, latency drifts up in a long chaos run, whatever the faults: on `730e0ea` with 600 clients, p99 rose from 0.65 s to
9 s in 230 s, and the shards reached 94% CPU. The checker found no violation in its 431,173 operations. A trace afterwards showed about 140 sweep visits
a second, each with several listings. The run keeps creating, forking and deleting repositories, and presumably those with pinned uploads accumulate: in
their first hour every sweep visits them. That interval is 90 times shorter than the default. With 30 s, on larger shards, there was no such drift in 270 s.

### The checker's search timed out again

On `2cc853c`, the check of 699,429 operations was still running after 200 s, and its output was then deleted by mistake: **that run has no verdict**. The
repetition on `3014c73`, with the same faults, reported one timeout, for a group with 6,750 listings, 3,858 rejections, 299 other pushes and 196 changes of its protection.

A separate search, not in the source tree and not reviewed, found a linearization of that group in the same record, with at most 138 candidate states at a time. It rejects
the record when one listing is replaced by the answer of 150 or 600 listings earlier; 30 earlier was accepted. Its first version did not finish either. The blow-up
came from overlapping changes of the protection, whose subsets it tried. It now takes a listing or rejection as soon as that is legal, treats a setting as done once the
protection has had its value, and applies only the setting that returns first. The checker now has [such a search](history-checker.md#a-search-without-backtracking), and passes that group. On `1abb498` it checked 908,582 operations in 2.1 s.

## MinIO

With 200 chaos clients, one MinIO 2025-01-20 answered GET and PUT in 70 ms while listings of uploads took 3 s on average and up to 32 s, with more than
half of its CPU idle. A goroutine dump had 1,452 listings in progress and 411 waiting for one mutex in `WalkDir`. MinIO reads a file for each listed key, and
serializes those reads unless it knows that the drive is not rotational. Clearing the kernel's flag changed nothing; whether MinIO saw it was not checked.

packlog makes it worse. R stays small, so followers time out, contend and list too:

| Clients | Code | Listings of uploads per upload | Mean time of one | Push p99 |
|---:|---|---:|---:|---:|
| 60 | First release | 0.8 | 63 ms | 0.6 s |
| 200 | First release | 1.7 | 3.8 s | 38 s |
| 200 | `71d3f9a`, with the proxy on MinIO's machine | 2.0 | 5.2 s | 43 s |
| 200 | The same, without sweeps | 2.4 | 2.1 s | 39 s |

One run each. The last row refutes the guess that the sweeps were the cause. The run of the second row had `--timeout 10s`, which ended six
comparisons of state early, and the checker reports those as violations; the two later runs had the default timeout and none.

### The mutex is not the limit

MinIO takes the mutexes of `WalkDir` unless `/proc/diskstats` names its device and sysfs says that it is not rotational. It skips loop devices in that search, and
the data disk here is one, which is why the kernel's flag had changed nothing. There is no setting. To remove the mutexes, MinIO ran on the virtual root disk with
the flag cleared, or with a private `/proc/diskstats` that gave the loop device that disk's name. No goroutine dump confirmed that they were gone.

Chaos on 100 instances for 30 s, commit `6b51667`, one run each:

| MinIO's cores | Disk, as MinIO sees it | Durability | Clients | Pushes answered per second | p99 of accepted pushes | MinIO's idle CPU |
|---:|---|---|---:|---:|---:|---:|
| 4 | Root disk, not rotational | Default | 200 | 82 | 7.4 s | 4-6% |
| 4 | Rotational | `chattr +D` | 200 | 37 | 17.4 s | 24-25% |
| 4 | Not rotational | `chattr +D` | 200 | 33 | 29.9 s | 23-24% |
| 4 | Not rotational | `MINIO_FS_OSYNC` | 200 | 73 | 8.8 s | 9-10% |
| 8 | Rotational | `MINIO_FS_OSYNC` | 200 | 150 | 3.8 s | 24% |
| 8 | Not rotational | `MINIO_FS_OSYNC` | 200 | 100 | 5.7 s | 22% |
| 8 | Four directories of one disk, erasure coded | `MINIO_FS_OSYNC` | 200 | 27 | 32.8 s | 16% |
| 8 | Not rotational | `MINIO_FS_OSYNC` | 100 | 152 | 0.85 s | 33% |

So the guess was wrong: without the mutexes MinIO runs out of CPU at the same load. Several drives are worse, since by default each listing walks all of them.
The run with four drives reported 332 violations, because the test script erased the store for the next run after 59 s, while requests were still in flight. The 3,639
operations of its first 56 s violate nothing, but lack the final listing. The other runs had no violation. Later runs use the disk as it is.

### A power loss loses acknowledged writes

Two earlier cuts had lost nothing, and were taken as proof of durability. On `3014c73`, one repository answered HTTP 500 from the second of two cuts to the end of the run, also
after the instances had restarted. The servers' logs of that run were lost, and its store was stopped before the final check, so the cause there is inferred from these runs:

| Test | Cuts | Result |
|---|---:|---|
| Sequential conditional PUTs with `curl` | 4 | Twice, the last object that got status 200 was absent afterwards |
| Chaos with 60 clients | 2 and 10 | No violation |
| Chaos with 4 clients | 8 | 77 violations in 511 operations; "log is damaged, a slot before the newest is missing" |
| `curl` again, with `chattr +D` on the data directory | 8 | The last three objects before each cut were present |

MinIO's source confirms the cause: `RenameData` in `cmd/xl-storage.go` writes `xl.meta` with `O_DSYNC`, renames it, and syncs no directory. On ext4 the next sync of any file saves that
rename, so a busy store hides the fault and a quiet one shows it. An instance that has seen the lost slot writes the next one, and the gap makes the others refuse the repository.

The same function calls `sync(2)` if `MINIO_FS_OSYNC=on`, a variable that the documents in MinIO's repository do not mention. It does so while it holds the object's lock, so a GET
cannot return an object that is not yet durable. Three machines with 4 cores got the same 19 cuts, while one client sent each a conditional PUT every 30 to 40 ms and then
read every acknowledged object back. The costs are from three alternating runs of 3 s on one of them, with 2 KiB objects.

| Option | Acknowledged | Lost | Median PUT, 1 writer, ms | PUTs/s, 32 writers |
|---|---:|---:|---|---|
| Default | 5,203 | 15, each the last before a cut | 4.4, 2.7, 3.3 | 1,273, 1,669, 1,332 |
| **`MINIO_FS_OSYNC=on`** | 4,417 | 0 | 5.5, 5.0, 4.9 | 1,236, 1,366, 1,315 |
| `chattr +D` on the data directory | 4,465 | 0 | 7.7, 7.7, 6.8 | 208, 198, 261 |

`chattr +D` was the first remedy, and passed 10 cuts under 4 chaos clients (3,342 operations on `8e618d4`). It has a sixth of the rate, presumably because each directory change
commits the journal while it holds the directory's lock, whereas concurrent calls of `sync(2)` share a commit. With `MINIO_FS_OSYNC=on`, 100 clients on 100 instances (`6b51667`) saw no violation in
30,493 operations across 5 cuts, and `packlog verify` passed on all 31 repositories. `packlog dev --minio` does not set the variable: each PUT would flush the developer's whole machine.

### Sweeps overloaded MinIO

The first run at peak load on `1abb498` had 100 clients, 200 instances, `--sweep-interval 30s` and 7 power cuts. It had no violation in 32,636 operations, but the rate began to fall before
the first cut and never recovered. 100 s after the clients had stopped, listings of `uploads/` still timed out, and a trace showed 193 lost sweep claims for 11 won in 8 s.
The first `packlog repo list` after the run returned nothing, and its error was not kept; with the instances stopped, `packlog verify` passed on all 37 repositories.

| Commit | Sweep interval | Pushes answered per second | p99 of accepted pushes | p99 between the cuts |
|---|---|---:|---:|---:|
| `1abb498` | 30 s | 65 | 6.5 s | 5.2 s |
| `1abb498` | 15 min, so no sweep | 156 | 1.8 s | 650 ms |
| `f8582c6`, with a backoff after a lost claim | 30 s | 159 | 1.6 s | 709 ms |

One run each, the last on other machines of the same size. Nothing was repeated in alternation.

## Trials and disturbed runs around `1abb498`

- Trials on `6b1c7fe`: `burst-clones` had a push p99 of 748 ms and a depth-1 clone p99 of 759 ms; 20 s of `sustained` gave 1,739 pushes/s at 758 ms; `fleet` on the large store had a push p99 of 622 ms, after one
  attempt that missed its start time. One instance machine with 38% steal time was then replaced. That `fleet` run left 2,500 more repositories, which were settled.
- In the first `sustained`, the steal time of one shard rose from 5% in the first window to 41-53% in the others, and the window's p99 from 706 ms to over 2 s. That shard, three front ends and one instance machine were replaced.
- In the second, another shard had 34%. In its last seconds the provider lost a shard and an instance machine, with their logs; it does not say whether they were reclaimed or out of memory. The pushes in flight
  got no verdict, and the store could not be checked. Its rate is the acknowledged pushes over 300 s. The six `fleet` and six `clone-throughput` runs scheduled behind it failed in their set-up, and only `fleet` was repeated.
- The third used the shards of `fleet`, which had shown little steal time. In it and in `fleet`, one of the 25 instance machines had 8 cores. Its p99 per 30 s was 693, 728, 776, 881, 784, 775, 802, 893, 805 and 917 ms.
  In the instances' logs the median POST stayed at 448-461 ms. Of those above 650 ms, 36-55% fell into the five worst seconds of each minute, and at most 15% on one machine. So the tail is
  short stalls of the whole log, which became more frequent. Large merges, on the combiner's machine or on the shards, are the likely cause, but the logs do not record them.
- The first sweeps of the small `fleet` store took 60-63 LISTs and 0.6 s: the one pass of `packlog gc` had left a manifest in 19 repositories, which a second pass deleted.

## Earlier figures

| Commit and setup | Figures |
|---|---|
| `2cc853c`, 50 machines | Push p99: `burst` in 2 s 562-587 ms, at once 567-631 ms, `burst-clones` 743-958 ms (depth-1 clones 603-780 ms). `sustained` for 5 minutes: 1,752 pushes/s, p99 783 ms, last window 1.11 times the second. |
| `2cc853c`, 25 machines | 578-606 ms, 568-783 ms, 791-956 ms (632-771 ms). `sustained` for 1 minute: 1,719 pushes/s, p99 779 ms. |
| `3014c73`, clones | 588, 1,131 and 1,800 a second on 5, 15 and 25 machines, with 120, 287 and 468 clients |
| `3014c73`, faults on 50 machines | 718,381 operations, with the search timeout above; push p99 665 ms without a fault and 0.6-2.2 s under the faults |
| `3014c73`, default MinIO | No violation with 60 clients on 50 instances (2 cuts, 20,091 operations) and on 30 (10 cuts, 8,141); the failures are above |
| First release, `fleet` on one store machine | Push p99 878 ms (13.9 R) with 50,000 repositories and 926 ms (13.7 R) with 520,000; 53 and 45 MiB per instance |

## Runs of format version 2

One run per cell unless several are listed. The bursts ran on `c3a47f9` or `66f0857`, the faults and `sustained` on `66f0857`, and the large shape and the second upgrade shortly after it.
All precede `3b9ac0e`, which removed a round trip from advertisements on a paced log, so the rows with high rates include that defect.

| Workload | First build with the new commit path | Later |
|---|---|---|
| `burst-clones`, push p99 (0.1.0: 787 and 1,139 ms) | 587, 876 ms | 579, 647, 508 ms |
| 3,000 pushes, throttled | 3,721 ms; 77,000 GETs | 724, 742, 809 ms; 34,000-37,000 GETs |
| 20,000 pushes among 4,000 clones | 8,505 ms, from one generator at 84% CPU | 1,320, 1,441, 1,442 ms, from six |
| 2,500 pushes/s, throttled | 1,300-1,850/s | 2,500/s at 4,922, 1,700, 2,417 ms |
| Large shape | 1,949 ms at R 164 ms | 921, 1,813 (R 157 ms), 864 ms |

- **Each proxy had its own quota,** which multiplied S3's rates by 16. With one shared quota, the first second of `sustained` sent 36,700 slot reads, of which 26,000 were throttled.
- **One generator cannot offer the load:** an advertisement of 6,000 refs is 160 KB.
- **On 25 machines `sustained` held 2,500/s for four minutes, and then fell to 700/s.** The first guess was a late merge. The logs showed normal latency on one machine, and 10-56 s on another, which
  used twice the CPU for the same work. Clients choose instances at random, so all agents ended up waiting there. The later runs have 50 machines.
- **On 50 machines p99 follows the live packs:** 6,350 after the best run, 36,669 after the worst. Merges that fall behind are the likely cause; it was not traced.
- Four runs were discarded because the benchmark's token expired during them.
- **The first rolling upgrade reported 27,385 violations.** 27,321 were server errors of old instances that refused version 2. The clients took those for confirmed changes, which fits most of the other 64.
  Two came before any instance was upgraded, and look like the abandoned requests that 0.1.0 applies late. They were not all explained, so that run has no verdict, although `verify` passed on its 414 repositories.
  `chaos --upgrade` repeats after a server error and abandons nothing. It excuses such errors from new instances too.
  [Later runs of that workload](bugs/upgrade-from-format-1-fails-pushes.md#the-64-violations-of-the-first-run) confirmed both causes, and showed no other.

## The final runs of 0.2.0

Commit `36731de`. The generators of clones had 4 cores instead of 3, and the front ends also read the tip hint beforehand.

| Workload | Push p99, ms | GETs |
|---|---|---|
| `burst-clones` | 446, 485, 479 | 23,600-25,200 |
| 3,000 pushes, throttled | 1,118, 930, 968 | 40,000-42,000 |
| 20,000 pushes among 4,000 clones | 730, 880, 864 | 144,000-149,000 |
| Large shape | 567, 634, 632 | 36,000-39,000 |
| 2,500 pushes/s for 5 minutes, throttled, on 41 machines | 912, none, 984 | 4.1 million |

- **3,000 pushes got slower,** from 724-809 ms. The cause was not traced. The earlier probes at the onset of a burst may exceed the log's quota.
- **The provider lost an instance machine** in the fourth minute of the second `sustained`. The clients choose instances at random and have a timeout of 2 minutes, so all agents soon waited on it. Its p99 per 30 s had been 758-819 ms, and 4,813 pushes failed afterwards.
- **`sustained` still drifts.** Its p99 per 30 s stayed at 730-920 ms from the second window to the eighth. The last two had 882 and 1,054 ms in one run, and 2,289 and 4,107 in the other, with 8,171 and 11,208 live packs at the end against the usual 4,500. The cause was not traced.
- **The next run reset the store while `verify` was still checking the fault run.** The first 853 repositories passed. From then on none did: 8 in progress were reported as damaged, and the rest as absent.
- The chaos workload now writes slots in many repositories, so the fault that was aimed at the combiners hit two thirds of the instances.
- A trial before these runs found two faults: [a wait for merges that ended at once](batch-publication.md#the-end-of-the-wait), and [probes that stayed at the quota](high-rates.md).

## The report of 0.1.0

Commit `1abb498`, with 4 shards and one generator of pushes.

### Pushes

Each burst ran three times, without a failed operation or a wrong answer. R was 59-65 ms, except where stated.

| Workload | Figure | Result | Target |
|---|---|---|---|
| `burst` in 2 s | p99 | 553-594 ms, 9.3-9.8 R | 12 R: met |
| `burst` at once | p99 | 524, 565 and 1,016 ms, 8.5-9.6 R | 12 R: met, but in the last run a shard had 33% steal time and R was 106 ms |
| `burst-clones` | push p99 | 679-815 ms, 11.3-13.5 R | 18 R, 1 s: met |
| | depth-1 clone p99 | 630-688 ms, 10.5-11.3 R | 18 R: met |
| | blobless clone p99 | 1.0-1.3 s | |
| | full clone p99 | 1.8-2.2 s | |

`sustained` ran three times for 5 minutes. Its targets are 1,200 pushes/s, a p99 of 18 R, and no upward drift. Its 1,000 agents each wait for their answer,
so latency sets the rate, and one slow shard delays every push.

| Highest steal time of a shard | R | Pushes/s | p99 | p99 per 30 s window | Last window / second | Failed pushes |
|---:|---:|---:|---|---|---:|---|
| 43% | 92 ms | 1,242 | 2,611 ms, 28.2 R: **missed** | 706-3,223 ms | 1.16 | None |
| 34% | 69 ms | 1,589 | 1,147 ms, 16.6 R | 884-1,494 ms | 0.72 | 526, after a shard and an instance machine were lost in the last seconds |
| Under 12% | 62 ms | 1,815 | 812 ms, 13.1 R | 693-917 ms | 1.26 | None |

The last run meets the targets for rate and p99, but **misses** that for drift: p99 rose by a quarter, while p50 stayed the same. Its instances held 163 MiB on average, and at most 620 MiB.

CPU is the mean over the run, then the busiest half second (4 s in `sustained`) of the busiest machine in any run, steal time included.
The link is that machine-wide peak in the busier direction.

| Machines | `burst` | `burst-clones` | `sustained` |
|---|---|---|---|
| Instances | 8-11%, 69%; 40 MB/s | 22-23%, 84%; 202 MB/s | 29-36%, 95%; 107 MB/s |
| Store shards | 6-18%, 82%; 26 MB/s | 7-8%, 44%; 59 MB/s | 35-46%, 83%; 158 MB/s |
| Store front ends | 6-11%, 70%; 39 MB/s | 9-12%, 74%; 177 MB/s | 24-26%, 86%; 135 MB/s |
| Generator of pushes | 6-15%, 20%; 54 MB/s | 3%, 13%; 15 MB/s | 42-51%, 58%; 141 MB/s |
| Generators of clones | | 37-42%, 86%; 184 MB/s | |

### Clone throughput

`packlog-bench clone-throughput --kind depth-1 --start-at TIME`, with one warm instance and 24 concurrent clones per machine. Each of 40 generators
has its own 20 MB repository, and a clone is about 3.5 MB. No clone failed.

| Instance machines | Clones/s | Per machine | p50, p99 | Sent per machine | Instance CPU | Generator CPU |
|---:|---:|---:|---|---:|---:|---:|
| 5 | 492 | 98 | 197, 796 ms | 334 MB/s | 46% | 25% |
| 15 | 1,495 | 100 | 200, 1,060 ms | 346 MB/s | 45% | 53% |
| 25 | 2,147 | 86 | 219, 1,075 ms | 298 MB/s | 42% | 66% |

Five times the machines served 4.4 times the clones. Each row is a lower bound: the clients wait for their answers and choose instances
at random, so they accumulate on the slowest machine. In the last row one had 33% steal time.

### Faults

`packlog-bench chaos --clients 600 --duration 340s --window 10s --history FILE`, on instances with `--grace 0s --sweep-interval 30s`.
**The checker found no violation of the [guarantees](../docs/guarantees.md) in 908,582 operations**, and `packlog verify` then passed on all 733 repositories.
A row covers the pushes that started during its fault, which lasted about 20 s unless stated.

| Fault | Pushes answered per second | p99 of answered pushes | Slowest | Without a verdict |
|---|---:|---:|---:|---:|
| None | 1,041 | 755 ms | 1.3 s | 0 |
| 3 machines cut off from the store | 912 | 915 ms | 20.5 s | 20 |
| 3 machines cannot send to the store | 952 | 681 ms | 21.3 s | 23 |
| 3 machines get no packet from the store | 967 | 669 ms | 20.4 s | 39 |
| 3 machines paused | 985 | 633 ms | 20.0 s | 0 |
| 3 clocks 5 hours ahead and 3 clocks 5 hours back | 1,065 | 792 ms | 1.5 s | 0 |
| At once: 3 cut off, 3 paused, 1 destroyed, and 6 clocks 30 hours off | 785 | 816 ms; **21.6 s** in its first 10 s | 22.8 s | 53 |
| A second machine destroyed, and both replaced within 87 s | 1,013 | 843 ms | 2.1 s | 169 |

In every other window of 10 s under load, p99 was 0.6-1.4 s. Like a load balancer, the clients prefer the instance with the fewest requests in flight, so few
requests reach a failed machine. Those wait for the fault to end, or get an error after about 15 s from an instance that is cut off. An instance corrects a wrong
clock from the store's answers and keeps serving. Mean CPU was 37% on the instances' machines, 44% on the shards, 30% on the front ends and 56% on the generator.

#### Power loss of MinIO

One MinIO 2025-01-20 with [`MINIO_FS_OSYNC=on`](../docs/stores.md#minio), on 8 cores and one ext4 disk, served 200 instances with `--grace 0s` on 5 machines. Each cut discarded
unsynced writes, and MinIO was started again after about a second. **No run had a violation, every push got a verdict, and `packlog verify` passed on every repository.**

| `chaos` clients | Sweep interval | Cuts | Operations | Pushes/s and p99 before the first cut | In the 5 s around each cut | Slowest push |
|---:|---|---:|---:|---|---|---:|
| 100 | 15 min, so no sweep | 7 | 74,379 | 175, 591 ms | 113, 2.6 s | 5.8 s |
| 100, on commit `f8582c6` | 30 s | 7 | 75,674 | 178, 579 ms | 124, 2.0 s | 5.6 s |
| 4 | 15 min, so no sweep | 12 | 2,584 | 7, 628 ms | 4, 2.2 s | 3.4 s |

`f8582c6` adds the backoff after a lost sweep claim, without which sweeps every 30 s overload MinIO's listings. 100 clients keep MinIO's machine 64% busy.
On an earlier commit, 200 clients got no more pushes through it, at a p99 of 4-6 s.

### Half a million repositories

Each repository was created by a push and settled with `packlog gc --grace 0s`, on commit `bc5917b`, in two stores on the same four shard machines.
`packlog-bench fleet --seed 1 --existing N --repositories N` sends 250 pushes, 250 depth-1 clones and 250 creations a second for 10 s, with Zipf popularity, to 200 cold
instances. The runs alternated between the stores, which were not settled in between. R was 60 ms, and no measured operation failed. The check of all refs after a run
passed in the last run on each store; in the others, the next restart interrupted it.

| | 52,000, 4 runs | 520,000, 3 runs | 4 million (**extrapolated**) |
|---|---:|---:|---:|
| Push p50 | 377-423 ms | 363-415 ms | the same |
| Push p99 | 649-684 ms, 10.9-11.5 R | 634-655 ms, 10.6-11.0 R | the same |
| Creation p99 | 327-350 ms | 331-332 ms | the same |
| Depth-1 clone p99 | 561-583 ms | 561-585 ms | the same |
| Store requests in a run | 85,000-100,000 | 83,000-94,000 | the same |
| Mean resident size of an instance | 40-50 MiB | 43-48 MiB | the same |
| Start-up to ready, with 20 requests and 30 MiB resident | 360-401 ms | 356-426 ms | the same |
| A sweep with nothing due (`packlog gc`) | 3 LISTs, 0.2-0.3 s | 3 LISTs, 0.2-0.3 s | the same |
| Objects in the bucket | 312,000, 0.34 GB | 3.1 million, 3.4 GB | 24 million, 26 GB |

Push p99 is at the target of 11 R: it was met in the three runs on the large store and in two on the small one. The extrapolation rests on the layout: no request,
start-up or sweep lists or reads anything of another, settled repository. Sweep cost follows the repositories that were written recently: one
`packlog gc --concurrency 256` settled about 400 a second, without added latency.

## The report of 0.2.0

Unless stated, these figures are of release 0.2.0. They are from virtual machines connected through user-space tunnels, which use the machines' cores and add about 3 ms to a round trip.
Processors differ by up to a factor of 2, and a few machines waited up to 26% of the time for their shared hosts. [performance.md](../docs/performance.md) has the figures of one machine.

| Role | Machines | Content |
|---|---|---|
| Instances | 25 with 4 cores; 41 for `sustained` | 200 instances, default settings |
| Store shards | 8 with 8 cores | versitygw on tmpfs |
| Store front ends | 16 with 8 cores | `dev-frontend`, and the fault proxy at 30-80 ms per request |
| Generators | 6 with 4 cores push, 16 with 4 cores clone | `packlog-bench` |

[Development](../internal/dev/README.md#several-machines) has the command of each part. Each generator runs:

```sh
packlog-bench WORKLOAD --ready-file ready.json --start-at TIME --push-generators 6 --generator INDEX   # burst-clones adds --clone-generators 16
```

Everything restarts before each run. Each front end first reads the settled pack and the tip hint once, since a cloud store does not serve an object from one machine.
"Throttled" means S3's rates per prefix, with one quota for all proxies. Latencies are pooled from the generators' percentiles.

### Pushes

Each range covers three runs, or two of `sustained`, without a failed operation or a wrong answer. Another run of `sustained` failed, as described below.

| Workload | Push p50 | Push p99 | Depth-1 p99 | Full clone p99 |
|---|---:|---:|---:|---:|
| `burst-clones` | 297-303 ms | 446-485 ms | 567-635 ms | 1.4-1.7 s |
| `burst-clones --pushes 3000`, throttled | 428-539 ms | 930-1,118 ms | 842-1,030 ms | 2.3-3.1 s |
| `burst-clones --pushes 20000 --spread 20s --clones 4000 --clone-window 20s` | 447-464 ms | 730-880 ms | 749-928 ms | 7.3-8.0 s |
| `burst-clones --shape large` | 347-369 ms | 567-634 ms | 7.7-8.4 s | 16-17 s |
| `sustained --rates 2500 --agents 5000`, throttled, 5 minutes | 543-560 ms | 912-984 ms | | |

| Mean CPU | Instances | Shards | Front ends | Generators of pushes | Generators of clones |
|---|---:|---:|---:|---:|---:|
| `burst-clones` | 17-19% | 5-6% | 9-10% | 3% | 18-19% |
| 3,000 pushes | 30-34% | 8-9% | 14-15% | 9-10% | 23-25% |
| 20,000 pushes | 59-63% | 14-16% | 26-28% | 43-45% | 35-37% |
| Large shape | 43-44% | 7-9% | 15-18% | 8-12% | 44-48% |
| `sustained` | 33-34% | 27-31% | 31-32% | 50-53% | |

- In `sustained`, p50 is steady, but the p99 of the last 30 s was 1.3 and 4.9 times that of the second window, with 8,171 and 11,208 live packs against the usual 4,500. [The cause is unknown](bugs/leads-scale.md#drift-at-2500-pushes-a-second), and longer runs at that rate were not measured. The first seconds exceed the log's read quota.
- 2,500 pushes a second is at the limit. With clients that choose instances at random and use no health checks, one slow or lost machine stalls them all.
  On 41 machines, the loss of one failed 4,813 pushes. On 25, a build before 0.2.0 fell to 700 a second after four minutes; on 50, its p99 was 1.7-4.9 s.
- With the large shape, the clients request 79 GB in 10 s, while a machine's link carries about 350 MB/s. The instances' links need 9 s for that, and the generators' 14 s.
- A machine that is too slow for its share, or silent, collects the waiting clients of a balancer that chooses at random. Let the balancer prefer the fewest connections.

### Clone throughput

`packlog-bench clone-throughput --kind depth-1`, with one warm instance of 0.1.0 per machine and clones of 3.5 MB, served 492, 1,495 and 2,147 clones a second on 5, 15 and 25 machines.

### Faults

`packlog-bench chaos --clients 600 --duration 150s --history FILE`, on instances with `--grace 0s --sweep-interval 30s`.
**The checker found no violation of the [guarantees](../docs/guarantees.md) in 475,660 operations.** `packlog verify` passed on 853 repositories, about 70%, [before the store was reset](separate-machines.md#the-final-runs-of-020).
A row covers all pushes that started during its fault of 10 s. The clients prefer the instance with the fewest requests in flight, and do not retry.

| Fault | Pushes | p99 | Slowest | Without a verdict |
|---|---:|---:|---:|---:|
| None | 8,436 | 663 ms | 1.1 s | 0 |
| Every instance that had just written a slot paused: 136, with all combiners | 8,235 | 11.1 s | 12.2 s | 0 |
| The same killed: 129 | 8,870 | 643 ms | 1.1 s | 558, and 1,775 while they restarted |
| The instances of 3 machines killed | 9,883 | 581 ms | 0.8 s | 166, and 547 while they restarted |
| 3 machines cut off from the store | 8,551 | 675 ms | 11.7 s | 0 |
| 2 machines paused | 8,538 | 687 ms | 11.4 s | 0 |
| 2 machines at 20 Mbit/s, with 300 ms of delay | 6,928 | 975 ms | 11.8 s | 0 |
| The whole store paused | 5,389 | 11.0 s | 12.4 s | 0 |

#### Rolling upgrade

The same load, while one machine per second went from 0.1.0 to a build shortly before 0.2.0. The checker found no violation in 174,425 operations, and
`verify` passed on all 554 repositories. Push p99 was 637-956 ms per 10 s. During the roll 13% of the pushes got an error or no answer, as
[old instances refuse](../docs/upgrade.md) a repository that a new one has written to.

#### Power loss of MinIO

One MinIO 2025-01-20 with [`MINIO_FS_OSYNC=on`](../docs/stores.md#minio), on 8 cores and one ext4 disk, served 200 instances of 0.1.0. In 33 power cuts under `chaos`, no guarantee was violated.
It carries 100 clients, or 175 pushes a second at a p99 of 0.6 s. In the 5 s around a cut, p99 was 2.0-2.6 s.

### Half a million repositories

`packlog-bench fleet --existing N --repositories N`, on 200 cold instances of 0.1.0:

| | 52,000 | 520,000 |
|---|---:|---:|
| Push p99 | 649-684 ms | 634-655 ms |
| Depth-1 clone p99 | 561-583 ms | 561-585 ms |
| Mean resident size of an instance | 40-50 MiB | 43-48 MiB |
| Start-up to ready | 360-401 ms | 356-426 ms |
| Objects in the bucket | 312,000, 0.34 GB | 3.1 million, 3.4 GB |

Four million were not measured. No request, start-up or sweep lists or reads anything of another, settled repository.
