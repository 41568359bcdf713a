# Garbage collection, threads and idle memory

## Problem

The main job starts on cold instances, whose heap is a few MiB. Go's default lets the heap only double between
collections, so it collects again and again while the caches fill. Yet an idle instance must stay under 40 MiB resident.
The floor is no collection during a burst, and no free memory held after it.

## Options

A large fixed `GOGC` would multiply a full 512 MiB cache too. `GOGC=off` with `GOMEMLIMIT` would grow every instance to
its limit. `internal/process/heaptuner` instead sets the percentage after each collection, so that the heap may grow by at least 64 MiB.

Server CPU seconds, with the main job's requests per instance: `packlog-bench burst-clones --instances 20 --clones 200
--pushes 30 --clone-window 5s`, seeds 1 to 3, alternating. The 32 cores were shared, with a load average near 100.

| Setting | Runs | Median | Mean resident MiB, median |
|---|---|---:|---:|
| `GOMAXPROCS=2`, `GOGC=100` | 6.97, 6.60, 7.06 | 6.97 | 81 |
| `GOMAXPROCS=2`, tuner | 5.94, 9.38, 6.34 | 6.34 | 87 |
| `GOMAXPROCS=32`, `GOGC=100` | 7.62, 7.15, 8.25 | 7.62 | 84 |
| `GOMAXPROCS=32`, tuner | 6.61, 6.75, 6.98 | 6.75 | 89 |
| `GOMAXPROCS=2`, tuner, `--log-level error` | 6.08, 5.77, 6.59 | 6.08 | 88 |

The tuner saves about 10% of the CPU time for about 6 MiB under load. It won five of six pairs; the 9.38 is unexplained.
Two threads in place of 32 save 6 to 9%, but `serve` leaves `GOMAXPROCS` alone: a deployed instance has its cores to
itself, and indexing uses them.

Turning the access log off is within the noise. In a profile of an instance under the same workload (`--pprof`), logging
and request metrics were 0.6% of the CPU time and background marking 1.4%. So the log stays on and unbuffered.

## Headroom above a large heap

At first a heap above 64 MiB could double, as by default. That made a full 512 MiB cache cost 950 MiB. Marking takes time only
for objects with pointers, and cached blocks and most of a repack's arrays have none. So the headroom is now the scanned part of the
heap, and at least 64 MiB and an eighth of the heap. One instance with `GOMAXPROCS=4` serves one clone of a 1,000 MiB file; alternating:

| Headroom | Peak resident MiB | CPU seconds |
|---|---|---|
| The live heap (85ffaa4) | 923, 926, 923 | 5.00, 5.50, 5.67 |
| Its scanned part (a32f240) | 599, 604, 604 | 5.21, 5.27, 5.19 |

Under [mixed traffic](mixed-workload.md) that rule gave a collection every second and 31% of the CPU time, at a quarter of the memory limit. So the headroom is now four times the scanned part,
up to the live heap, while the goal stays below half of the limit. Collections per GB allocated fell from 20 to 13, and marking to 19% of the CPU time; the two runs had slightly different rates.

[cache-limits.md](cache-limits.md) has what else an instance holds beyond its caches.

## Idle memory

The runtime keeps free memory up to the heap goal, so the headroom would stay resident. The tuner returns it after 5 s without
allocation. That gave 40 MiB after ten clones, but 53 to 68 MiB after hundreds of concurrent requests.

The traffic in this section goes to one instance: `packlog-bench burst-clones --clones 100 --pushes 100 --clone-window 5s`, then `fleet
--repositories 1000 --duration 4s`, which is 750 operations a second. The machine was shared, with a load average near 100. Figures
are resident MiB, from three interleaved rounds. Each row adds to the one above.

| Change | Executable, MB | `GOMAXPROCS` | At start | Idle for 150 s | Idle for 300 s |
|---|---:|---:|---|---|---|
| Before (ee9d891) | 64 | 32 | 35.9, 36.0, 35.6 | 92.1, 88.4, 87.9 | 67.8, 65.5, 64.8 |
| No `embedgw` (f3d3109) | 51 | 32 | 34.0, 33.5, 33.8 | 85.1, 91.3, 85.8 | 61.8, 66.3, 62.2 |
| Method pruning, no allocation profile, states expire after 2 minutes (85ffaa4) | 41 | 32 | 29.6, 28.8, 29.7 | 59.3, 84.8, 55.9 | 59.4, 56.3, 55.9 |
| Processor caches flushed, collection after expiry, headroom (a32f240) | 41 | 32 | 29.1, 29.6, 29.7 | 48.1, 47.1, 44.2 | 48.1, 47.0, 44.2 |
| Disk index without pointers, smaller patterns (59a7f29) | 41 | 32 | 29.9, 29.4, 29.1 | 42.9, 40.4, 40.6 | 42.8, 40.3, 40.6 |
| Before (ee9d891) | 64 | 2 | 33.2, 34.0, 33.2 | 88.3, 74.7, 80.1 | 61.0, 52.9, 54.9 |
| All of these (59a7f29) | 41 | 2 | 27.2, 27.2, 27.2 | 46.4, 37.6, 41.3 | 46.5, 37.5, 41.3 |

Later, with the other changes of that time, at start and after 150 s:

| Executable | `GOMAXPROCS` | At start | Idle | Median push during the traffic, ms |
|---|---:|---|---|---|
| Default, 41 MB | 2 | 26.7, 26.5, 26.7 | 37.8, 40.7, 35.7 | 611, 1,722, 220 |
| Default | 32 | 28.5, 28.5, 30.3 | 40.9, 40.1, 42.5 | 297, 226, 315 |
| `-tags nogateway`, 30 MB | 32 | 24.4, 24.4, 24.4 | 39.0, 38.5, 39.9 | 1,126, 274, 1,322 |

The figure follows how far the instance fell behind. So 40 MiB holds after the start and after `cost`'s 1,000 repositories, and has no
margin after this traffic.

### The executable

The kernel maps 64 KiB around each touched page. So unused code between used functions counts as resident, and so does its metadata.

- versitygw's `embedgw` links an IAM API and clients of LDAP and Vault. The store now calls `s3api.New` itself.
- One reachable `reflect` lookup of a method by a variable name makes the linker keep every exported method of every type that reaches
  an interface: 2.9 MB of code in the AWS SDK's S3 client alone, which packlog never calls. The guess was `text/template`. But
  `-ldflags=-dumpdep` showed that the template was itself kept only because of kong's hooks and `Context.Run`.
  `cmd/packlog/parse.go` calls the parser's steps directly. From 1.16 on, kong's validation has such a lookup too, so kong stays at 1.15.
  `TestLinkerPrunesUnusedMethods` fails if one comes back. Rewriting every command for another library would have gained the same.
- `s3api` still imports Kafka, NATS and RabbitMQ clients, whose initializers keep 0.5 MB of heap. Only `-tags nogateway` removes them.
- Dropping these pages with `madvise` would lower the figure and free no memory, so it was not done.

### The heap

Go does not move objects, so one small survivor keeps its 8 KiB span. At first 4.6 MiB of live heap kept 16 MiB.

- The disk cache's index had three objects per chunk, among them the key that the push had allocated. It now holds hashes, by value.
- Each processor keeps up to 64 ended goroutines with their stacks: 11.5 MiB at `GOMAXPROCS=32`, with 13 goroutines alive. Setting
  `GOMAXPROCS` to 1 and back destroys the processors, and left 2.5 MiB.
- Caches and connections expire without allocating, so only a collection finds their garbage, and the runtime's own comes every
  two minutes. Collecting every 15 s for three minutes was tried: it still came too late for `cost`, which looks after 130 s. The tuner
  now collects when the caches and the goroutine count have shrunk by an eighth. `packlog-bench cost`, mean resident MiB after 1,000
  repositories, interleaved: 40.7, 38.0 and 40.1 with the timer, and 33.7, 33.4 and 33.7 now. The latter build also had other changes.
- Wrong guess: the tables of the caches and of `net/http`, which never shrink, were below 0.4 MB together.

### What remains

After that traffic at `GOMAXPROCS=32`, 22.3 MiB are pages of the executable and of libc, about 11 are heap and stacks, and about 8
are the runtime's metadata. The runtime never frees a goroutine's descriptor or a span's, so the rest follows the process's peak and not its
present state. One instance with three threads was saturated by 300 agents for 30 s, and peaked at 890 MiB. It came back to 51 MiB (one run).
In a profiled twin of that run, 6 MB of the heap were goroutine descriptors and 3 MB the full disk index.

Only a new process would return that memory. Re-executing an idle instance on its own sockets was considered and not built. It would
save 10 to 25 MiB, and cost the disk cache, the counters and open connections. It would also read keys and configuration again at a moment that no
operator chose.
