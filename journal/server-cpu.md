# Server CPU in the main job

## Problem

`packlog-bench burst-clones` cost 51 s of CPU over its 200 cold instances, against 57 s in version 0.1.0. The goal is two thirds of the latter.
That is 255 ms per process, for about 45 HTTP requests and 125 store requests. Where 8 instances share 4 cores, this time also decides the push p99.

## Method

Go's profiler sees neither the kernel nor the runtime's monitor thread, so the profiles are `perf record -a -g -e cpu-clock` over all instances.
The machine was a virtual one with other work, on which the same run costs between 60 and 100 s. Variants were therefore compared inside one run:
each instance executed one of two or three programs, chosen by its port. The instances' loads differ too, so a total is good to about 5%, and a single row
is more exact.

## Roofline

An instance must read 24 MB from the store, send 56 MB, and hash the 33 MB of the packs that it sends for the first time.

| Item | Share at the start | Avoidable |
|---|---:|---|
| Socket writes, which on loopback include the receiver's TCP | 8.7% | little |
| SHA-1 of the responses | 5.6% | no: the object count is in the header, so two packs share no prefix |
| Page faults of the cached blocks | 5.5% | only with huge pages |
| Socket reads and CRC-32C | 5.9% | no |
| Framing the responses | 3.6% | partly |
| **The bytes** | **29%, or 15 s** | |
| Page faults of 20 MB of garbage | 8.6% | yes |
| The runtime's monitor thread | 8.1% | mostly |
| Go's scheduler | 7.3% | with fewer wake-ups |
| Allocation, stack growth and collection | 6.3% | partly |
| Other code: planning, the log, the store's client, HTTP | 31.6% | partly |
| Other system calls, and interrupts | 8.7% | |

We had suspected token verification, logging, compression and the collector. Each is below 1%.
A cold instance never reaches its first collection, so every byte that it allocates is a new page: a megabyte of garbage costs 0.4% of the job.

## Changes

The gain is each change's own, as a share of the CPU time at the start. It comes from the profile's rows, unless the text says otherwise.

| Change | Gain |
|---|---:|
| Small store requests run on the calling goroutine | 5% |
| A timer slack of 1 ms | 4% |
| Planning and writing a clone allocate 6 MB less per instance | 3% |
| A copied run grows by 32 rows at a time, without decoding them | 2% |
| One system call for each chunk of a response, through a buffer of 127 KiB | 1.5% |
| A goroutine's stack grows once, at its start | 1% |
| The memory caches do their bookkeeping on the caller, and not on two new goroutines per write | at least 0.3% |

**The transport.** net/http hands each request to a writing goroutine, and gets the response from a reading one. In an idle process each handover wakes a thread,
which spins and sleeps again. We had [built a direct transport and reverted it](s3-client.md#rejected-our-own-transport-and-signer), since no target needed it.
It still uses net/http to format and parse, and net/http's transport for large bodies and proxies. The signer, at 1%, stays the SDK's.

**The monitor thread.** Whenever an idle Go process makes a system call, the runtime's monitor starts to poll every 20 µs. It slept 2,000 times per instance,
at 17 µs each. The runtime has no setting for that, but Linux's timer slack stretches each sleep. A thread can set only its own slack without a capability, and the
monitor starts before `main`, so `serve` sets it and executes itself again. At 0.5 ms the monitor fell from 39 to 21 ms per instance, and in another run from 31 to 16.
Most of the rest is its one wake-up per event. The price is that a timer may fire 1 ms late.

**Chunks.** net/http fills its 4 KiB buffer behind a chunk's header, sends that, and then sends the rest. CPU in µs per MiB of a bare server, which sent
uncached memory in each way in turn, in two runs:

| Method | 63 KiB | 127 KiB | 255 or 256 KiB |
|---|---|---|---|
| As net/http does | 980, 823 | 982, 809 | 986, 884 |
| `TCP_CORK` around the write | | 946, 803 | |
| **Both parts in one `writev`** | 887, 804 | **870, 758** | 920, 804 |
| The same, without the copy into the buffer | | 908, 665 | |

The last row would need six layers of `io.Writer` to keep their arguments, and was not built.

**Large reads.** A body arrives in segments, and each woke its reader. `SO_RCVLOWAT` now batches up to 512 KiB while more than that is outstanding.
A deadline of 200 ms ends a batch, so a slow link still shows progress. Against a mock store that sent 32 KiB at a time, at 50 MB/s, a MiB cost 2.2, 1.7 and 1.9 ms of CPU,
and 4.4, 3.3 and 3.7 with net/http's transport, at the same speed. The local store sends faster, so the main job gains less; we did not measure that alone.

## Huge pages

Page faults are the largest item that remains, and `MADV_HUGEPAGE` on the heap removes nearly all of them. It is a real trade-off:

| Machine | Without | With |
|---|---|---|
| Dedicated, and keeps its memory | 44.8 and 42.7 s | 37.6 s |
| Returns free 2 MiB blocks to its host | 504 ms per instance, 72 of them faults | 631 ms, 240 of them faults |

On the second machine small pages come from fragments that the host still backs, and huge ones do not. One fault then stops a request for about 9 ms.
A process cannot tell which kind of machine it is on, so `--huge-pages` is off. The results below are without it.

## Rejected

CPU in ms per instance, beside other variants in the same run.

| Option | Result |
|---|---|
| `MADV_POPULATE_WRITE` before each large store read | Faults 53 ms and the call 23, against 72 |
| A heap headroom of 12 MiB in place of 64, so that garbage is reused | Faults 56 ms, but collection 33 in place of 1.5 |
| Growing the stack in the store's client | None: ten frames down, two of the three copies have been made |
| Sharing the checksums of identical clones through the store | Not built: at most 6%, for a new kind of key and a GET per clone |

## Results

On a dedicated machine of 32 cores, alternating. "Old" is `6d53ec1`. "New" is `4766a3a`, which has other work on the main job too. No operation failed.
In that commit a clone did not wait for merges, which added GETs. The runs were not repeated after that was fixed.

| Version | Server CPU, s | Push p99, ms | GETs |
|---|---|---|---|
| Old | 53.8, 55.2 | 530, 543 | 26,406, 26,615 |
| New | 38.7, 38.1, 39.7 | 364, 371, 368 | 24,123, 23,800, 22,814 |

The ratio is 0.71, so **the goal of two thirds is missed**, by 2.4 s. In the last profile on that machine, at 43 s, the bytes were 40% of the samples: sockets, SHA-1, copies and the
cache's page faults. The log's requests were 14%, the scheduler and the monitor 14%, and planning with the lookup of the wants 12%. A small GET costs roughly 0.4 ms with its
wake-ups, so 6,000 fewer would close the gap. Half is out of reach without huge pages.

The same job with only the instances pinned to some cores, one run each:

| Cores | 5 | 6 | 7 | 8 | 9 |
|---|---:|---:|---:|---:|---:|
| Old, push p99 in ms | | | 2,956 | **635** | 616 |
| New | 1,110 | **822** | 380 | | |

A p99 under 1 s needed 8 cores, and now needs 6. Below that both versions send twice the GETs, 47,000 to 50,000, which adds to the shortage.

`packlog-bench clone --seed 1 --requests 30`, CPU over the peer's: 1/17 for a full clone, 1/18 blobless, 1/30 at depth 1 and 1/5.4 for an incremental fetch, which was 1/3.9.
`packlog-bench cost` leaves 37 MiB resident when idle. Side by side with the commit before this work, `import` took 7.5 s against 7.7, and
`noisy --scale 0.25 --loads all` kept its ratio of 1.2, so the timer slack cost them nothing.

## Toward 30 s, and 8 ms per sustained push

Both goals are missed. On a dedicated machine, alternating:

| Commit | `burst-clones`, s | `sustained --rates 600 --duration 20s`, ms per push |
|---|---|---|
| `04868835` | 40.6, 40.7, 40.3 | 14.5, 12.2, 11.9 |
| `f7a23556` | 39.8, 40.7, 46.8 | 11.9, 11.5, 12.9 |

The last run of the second row waited for its host's cores. The profiles, from a busy machine and before the changes below, are flat:

| Share of the samples | Main job | Sustained |
|---|---:|---:|
| Sending packs, with their SHA-1 | 23% | |
| Reading packs from the store | 17% | 5% |
| The log's requests, and decoding and applying slots | 14% | 34% |
| Planning clones and resolving wants | 13% | |
| Receiving pushes; advertising refs | | 15%; 8% |
| Scheduler and monitor thread | 12% | 14% |
| Stack growth | 2.4% | 4.4% |

| Attempt | Result | Kept |
|---|---|---|
| A stack of 32 KiB for store tasks, which overflowed 16 KiB at a depth of 50 frames | Stack growth from 4.4% to 2.6% | Yes |
| Ending the search for a merge's inputs after the last one | From 4.6% to under 2% | Yes |
| No lookups of the default branch for a push to other refs | About 1% in the profile | Yes |
| Profile-guided optimization | None: 873 ± 23 against 895 ± 43 ms per instance sustained, and 316 ± 11 against 295 ± 14 in the main job | No |
| `GOMAXPROCS=1` in place of 2 | 5-9% in the main job. A push would wait for each clone's hashing. | No |
| No asynchronous preemption or stack shrinking | None in the medians | No |
| `--huge-pages` by default | 57.1, 45.8 and 40.7 s on the dedicated machine. On the shared one, 2 MiB took 5.9 ms against 1.0. | No |

The bottleneck is that 200 instances each do the same work: they load the repository, send 26,000 GETs between them, and decode and apply every push. Each small request
also wakes an idle process. Only fewer requests or fewer instances per repository change that.

## A second attempt

The shares are of all instances' samples, kernel included, before and after each change. They come from a shared machine, one run each.

| Change | Workload | Its rows before | After |
|---|---|---:|---:|
| Small store requests bypass the scheduler (`rawsocket`), so they wake no monitor thread | Main job | 6.2% | 3.7% |
| [Our own signer](s3-client.md#rejected-our-own-transport-and-signer), and no timer for valid credentials | Main job, the largest caller | 0.8% | under 0.6% |
| A blobless clone's plan shares its rows instead of copying them | With affinity | 1.9% | under 1.2% |
| A busy instance sends 127 KiB in one system call, not in two and a flush | With affinity | 17% | 14% |
| One forced collection, not two, in an instance that has served only health checks | With affinity | about 10% | not measured |

`rawsocket` has a cost. While the monitor sleeps, nothing preempts the goroutine that received the response, at most until the next heartbeat, 250 ms later.
So only requests of priority High read that way, and never a large body.

What remains:

| Workload | Bottleneck |
|---|---|
| Main job | 38% is the bytes of 200 copies: receiving packs into new pages (12%), their checksums (2%), SHA-1 (9%), and framing and sending (11%), with their requests (4%). The log's requests are 13%, planning 14%, and the scheduler and monitor 12%. |
| With affinity | A third is the 190 instances that serve nothing: seven health checks a second, each on a new connection, cost about 0.4 ms each. Copying and sending 11 GB is a fifth. |
| Sustained | Each of 200 instances decodes and applies every push (14%, mostly cache misses) and compresses its changed refs again (6%). Ten store requests per push are about 20%, and merges 8%. |

Not built: a deflate encoder for ref lines (at most 4% of `sustained`), answering health checks in the accept loop (a second HTTP parser), and
streaming a first full clone through reused buffers, which needs ownership of the cache's blocks.
