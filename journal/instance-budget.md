# One budget per instance

## Problem

200 instances serve 4 million repositories, so a burst always shares its instances with some other tenant's worst day. Version 0.1.0 had four
queues that counted requests, a semaphore for large buffers, and a separate memory limit for maintenance. None of them counted bytes.
A model's review measured this on one instance with default flags:

| Load | Result in 0.1.0 | Cause |
|---|---|---|
| 400 clones of 20 repositories, read at 2 MB/s | over 4 GiB in 14 s | Admission ended after 1 s of writing; the 20 MB of a clone stayed |
| 48 clients stalled inside their pack | a small push waits 118 s | Admission came before the body |
| 300 clones of 100,000 branches | another repository's push p99 8-10 s | `want` lines were resolved before admission |
| 48 pushes of 278 bytes that edit a 50 MB file | over 5 GiB | Base, compressed base and copies in memory |
| 24 depth-1 clones of a 400 MB file; 32 API commits of 60 MB | 6.2 and 4.7 GiB | The same; a count of 32 is no limit on bytes |
| 20 slow API reads each on a repository and its fork | another tenant's read takes 23 s | Two repositories could take every slot |

`packlog-bench noisy` now runs these loads.

## Design

Every resource is an `admission.Pool`: a weighted semaphore with two priorities and two levels of tenants. Memory, temporary disk, store connections,
turns at the CPU and the four older counts all use it. The context carries the priority, the repository and the budget. We first meant to inject
the budget, but the code that allocates or computes (the spool, the block cache, the indexer) lies four layers below the request.

**Fairness.** The namespace that holds least goes first. That alone makes a newcomer wait for a release, which can take minutes. A fixed cap of 3/4
fails with two tenants. So a tenant may hold at most a multiple of what is *free*, as in the dynamic thresholds of shared-memory switches:
one repository gets 3/4, one namespace 7/8, and each further tenant leaves a remainder. Capacity accumulates for a large reservation at the head
of the queue, and only namespaces that hold less than 1/8 may pass it.

**No deadlock.** A request has one memory reservation, and gives it up before it waits for a larger one. What grows while it is in use (a
temporary file, a list of commands) never waits: it is refused. A push cannot know its need before it is indexed, so it starts as a small one with
a limit of 3 MiB inflated, and starts again from its spool in the next class when it hits that. At first that class reserved 8 MiB and allowed 16 MiB.
Lowering the limit alone would have taken the priority from an edit of a 2 MB lock file, and reserving 34 MiB always would have let a 2 GiB instance run
three small pushes beside its clones. So there are two small classes.

**Large writes** have the low priority, and at first waited behind every queued clone of their repository. A third priority would have let one tenant's
imports starve all others' clones. They now go first only within their repository's queue.

**Slow senders.** The body goes to a spool first, 64 KiB of it in memory. Over SSH nothing marks the end of a pack, so it is inflated once in
constant memory to find it.

**Slow readers.** These options were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Keep the reservation | Safe, but 30 stalled clients of a tenant stop all its clones |
| Write each response to disk, as nginx does | 60 GB for the storm, and two more copies for every fast clone |
| Revoke the memory from a timer | A blocked write still pins a 2 MiB load, and the read-ahead is lost and read again |
| A sending goroutine for every response | Two wake-ups per 256 KiB; one yield per 256 KiB cost a clone 10% ([clone-scheduling.md](clone-scheduling.md)) |
| Write directly while under 1/4 of the memory is reserved; above that, after a wait of 20 ms, put what is loaded on disk and pause | Chosen: no cost without contention, and at most 16 MiB of disk for a usual clone |

**CPU.** Go has no priorities. A semaphore of running goroutines needs a release around every wait for the store, a client or a lock, and
deadlocks where one is missed. Instead, low-priority work stops every 2 ms at a gate, and passes in fair order when the runtime reports no runnable goroutine
(`/sched/goroutines/runnable`). Nobody holds the gate while computing, so the call is safe under any lock. It replaces the `Gosched` of clones.
Work that uses under 1/8 of the cores skips the gate.

**Store.** Low priority shares 256 connections. Under a throttled prefix it also gets a window, with additive increase and multiplicative decrease.
In the unit test 200 readers meet a quota of 20 requests per round trip: without the window 9 of 10 requests are throttled, and with it fewer than 1 of 10.

**Large files.** A blob above 4 MiB (8 MiB for reads) is a stream, and a temporary file while it is a delta base. Mapping the file would have needed
less code, but its pages count as resident. An edit still *writes* one copy of its base, 2.4 GB for the 48 pushes, until compaction removes the duplicates:
a stored pack is self-contained, and pruning, forks and purges rely on that.

## Results

`packlog-bench noisy --duration 10s --loads NAME`: one instance with 4 cores and 2 GiB, on a shared machine of 32 cores with a load average near 15, and up to 210 during `clone-storm` and `all`.
Up to three runs went side by side. A short run has about 100 pushes, so its p99 is nearly its maximum, and a ratio below 1 is noise.
"Before" is the commit that added the benchmark.

| Load | Before | Runs | Peak MiB | Push p99, ms | Quiet p99, ms | Ratio | Refused and retried |
|---|---|---:|---:|---:|---:|---:|---:|
| `clone-storm` | not run | 3 | 1,123-1,155 | 340-349 | 300-332 | 1.02-1.13 | 102-122 |
| `stalled-pushes` | p99 10.1 s in 0.1.0, 37 times the quiet one | 3 | 131-139 | 273-318 | 281-369 | 0.83-1.13 | 0 |
| `many-refs-clones` | killed after 6.7 s | 3 | 263-275 | 327-391 | 281-369 | 1.06-1.19 | 0 |
| `large-file-pushes` | killed after 4.0 s | 3 | 482-491 | 297-350 | 281-369 | 0.95-1.21 | 0 |
| `large-file-clones` | killed after 2.5 s | 3 | 135-137 | 304-330 | 281-369 | 0.83-1.18 | 0 |
| `api-commits` | killed after 4.9 s | 3 | 406-445 | 288-326 | 281-369 | 0.89-1.11 | 0 |
| `slow-api-reads` | another tenant's read p99 10.5 s | 3 | 157-167 | 280-313 | 281-369 | 0.76-1.11 | 0 |
| `all` | not run | 3 | 929-1,058 | 252-299 | 310-331 | 0.81-0.90 | 426-992 |

Two more runs of `all` were stopped by a limit of 240 s that included their preparation, with no failure until then.
Every request succeeded in the end. An earlier run of the storm had no refusals. It came before backlogs were limited to half of the disk, and
on a quieter machine; we did not separate the two causes.

At first two loads missed the goal of 1.5: `many-refs-clones` with 1.57, and `api-commits` with 4.8. For the first, the generator built the 100,000
`want` lines for each clone, in the process that also times the pushes. It now encodes them once. The second took three changes, with one run each:

| Change | Ratio | Server's collections above 60 ms |
|---|---:|---|
| Long strings bypass `json.Decoder`, which copies its input | 1.8 | 12 of 111, up to 325 ms (another run, with 2.0) |
| The generator sends bytes, not a string | 1.22 | 9 of 93, up to 247 ms |
| Files above 32 KiB are decoded in chunks into a spool, and hashed and packed from there | 0.93 | 0 of 109, up to 44 ms |

We blamed the server's collector alone, and were half wrong. `strings.Reader.WriteTo` copied the 60 MB body for each request, and `GODEBUG=gctrace=1`
showed collections of up to 230 ms in the generator too. The last change replaces the first. It removes three allocations of 45-60 MB (the body,
the file and its pack), and lets decoding and compression stop at the CPU gate. Side by side it cost 2% more CPU, and the 32 commits took 24.3 s instead of 22.6.

With a load average of 250, 34 clones of the storm exceeded the benchmark's timeout of 140 s.

**Cost.** `burst-clones --seed 1` with the budget and the store's priorities switched off and on, alternately. The first run of each was disturbed (10,751 and 788 ms).

| | Push p50, ms | Push p99, ms | Server CPU, s | Store CPU, s |
|---|---|---|---|---|
| Off | 308, 303 | 476, 459 | 53.2, 51.6 | 12.7, 11.9 |
| On | 304, 307 | 478, 478 | 56.2, 55.7 | 13.3, 12.8 |

The server's 7% may be drift, since the store moved by 6% too. Light work has skipped the CPU gate since then; that gain was not measured.
`import` takes 0.36 of `git index-pack`, against 0.35 before.

## What failed

- The first throttling window shrank for every rejection, so one burst took it to 1. It also expired with 199 requests waiting, which were
  then sent at once. It passed 700 of 8,000 possible requests. It now shrinks once per round trip, and stays while anything waits.
- Paused clones were charged for their plans (12 MB each) in the pool that admits connections. The storm filled it: 5,357 refusals. A plan is now
  charged once, and only while a third of that pool stays free. A clone that cannot pause goes on to disk.
- API commits kept the push p99 at 3.1 times the quiet one, with 1,796 MiB resident. Hashing and compressing in pieces gave 1.45 times. Our reading
  is that a collection stops every goroutine until a 45 MB copy or SHA-1 call returns; we did not trace it. The memory was the built pack, which
  stayed reachable while its push waited.
- The streamed read allocated the size that the index stated. A fuzz seed with a damaged index took 68 GB.

## Limits

- Reservations are estimates, and a read reserves at most 48 MiB whatever it walks. Repository states in use may exceed their cache.
- Small pushes are not gated at the CPU. A tenant's flood of them is limited only by its share of `--max-concurrent-pushes`.
- A large body of short files is still decoded in memory, so every API commit reserves six times its size.
- A stalled client keeps its memory if it stalled while under 1/4 was reserved, or when its tenant's share of the disk is used up.
- A fetch that waits 50 s for memory gets 503, which git does not retry. The protocol allows no keepalive before the pack.
- The container's limit is read by a library. It was not tested in a container.
