# Garbage collection, threads and idle memory

## Problem

The main job starts on cold instances, whose heap is a few MiB. Go's default lets the heap only double between
collections, so it collects again and again while the caches fill. Yet an idle instance must stay under 40 MiB resident.
The floor is no collection during a burst, and no free memory held after it.

## Options

A large fixed `GOGC` would multiply a full 512 MiB cache too. `GOGC=off` with `GOMEMLIMIT` would grow every instance to
its limit. `internal/heaptuner` instead sets the percentage after each collection, so that the heap may grow by 64 MiB or
double, whichever is more.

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

## Idle memory

The runtime keeps free memory up to the heap goal, so the headroom would stay resident. The tuner therefore returns free
memory after 5 s without allocation.

Wrong guess: that one release after the last request is enough. The caches expire minutes later, without allocating,
and their memory stayed. The tuner now also reacts to free memory, and collects twice, since a `sync.Pool` survives one
collection. Resident MiB of one instance after importing 100,000 objects and serving 10 clones, one run each:

| Time after the last request | One release | Also after expiry |
|---|---:|---:|
| Before any request | 33.0 | 33.1 |
| 0 s | 171 | 172 |
| 30 to 120 s, caches still held | 96 | 95 |
| 150 to 240 s | 70 | 39.9 |
| 270 s | 40.5 | 39.9 |

Of the final 39.9 MiB, 27.6 are pages of the 62 MB executable, which all instances on a machine share, and 12.3 are the
process's own. The margin to the target is thin. Dropping those pages with `madvise` would lower the figure and free no
memory, so it was not done.

## After many repositories

Ten clones leave little behind, but hundreds of concurrent requests do. One instance served `packlog-bench fleet
--repositories 400 --duration 3s` and then idled for 165 s. Resident MiB, with the private part in parentheses, one run each:

| Executable | `GOMAXPROCS` | At start | Idle after the traffic |
|---|---:|---:|---:|
| Default, 63 MB | 2 | 34.2 (8.6) | 50.5 (23.0) |
| `-tags nogateway`, 35 MB | 2 | 24.8 (6.7) | 41.5 (21.6) |
| `-tags nogateway` | 32 | 27.0 (8.9) | 52.9 (32.7) |

The guess was that the embedded store's dependencies cause the miss. They account for 9 MiB, so the container image leaves them
out. The rest is the runtime: 4.2 MiB of live heap kept 16 MiB of spans in use, because Go's collector does not move objects,
beside about 5 MiB of its own metadata. So the target of 40 MiB holds after the start and is missed after heavy traffic.
