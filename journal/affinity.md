# Routing to warm caches

**Problem.** With random routing, each of 200 instances loads every busy repository and follows its log. The main job read 4.9 GB for a
repository of 20 MB.

**Decision.** HAProxy hashes the repository's name consistently. To bound the load, it adds a random number below `1 + active requests / 32` to
the key, so a busy repository uses more positions in the ring. The value 32 was not tuned.

## Options

One run each on a quiet machine with 32 cores and HAProxy 2.6, with `--seed 1 --ref-limited-tokens`, and `--affinity --haproxy-config FILE` except in the
first row. The main job is the very busy repository. *Busy* is `busy --throttle-bucket --rates 600 --duration 8s --timeout 15s`.

| Routing | Main job: push p99 | Server CPU | GETs | Read | Busy: push p99 | GETs and LISTs per push |
|---|---:|---:|---:|---:|---:|---:|
| Random, in the client | 398 ms | 45 s | 25,900 | 4.88 GB | not run | |
| Repository, `hash-balance-factor 150` | 384 ms | 42 s | 23,000 | 1.87 GB | 4,791 ms | 21.9 |
| Repository, a key per 32 requests, factor 1000 | 422 ms | 46 s | 19,900 | 1.22 GB | 388 ms | 8.9 |
| `Authorization` header, otherwise the same | 392 ms | 38 s | 22,600 | 1.62 GB | 15 s; about 2,000 of 4,800 failed | 113 |
| **Repository, a key per 32 requests** | **351 ms** | **28 s** | **6,700** | **0.14 GB** | **335 ms** | **6.6** |

A limit of 90 s per command interrupted the verification after each of these runs of `busy`, at about half of the repositories.
The main job's clones share one token, which favors hashing by credential.

**Wrong guess.** `hash-balance-factor` was expected to be the load bound. It is relative to the mean number of active requests, which is near one
on 200 instances, so a repository's second or third concurrent request already goes to a cold instance. A factor that is large enough for
200 instances bounds nothing on 10.

## Failures

A retry must not repeat the hash, or it returns to an instance that fails requests and passes its health checks. The `balance` expression deletes
the key when it reads it, and a table removes the key from later attempts through the second frontend. Retries are then distributed round-robin.

| Run, with complete verification | Push p50 | p99 | Failures |
|---|---:|---:|---:|
| Busy with `--kill-share 0.33` and the default timeout | 251 ms | 583 ms | 0 |
| `burst-faults --haproxy` | 728 ms | 1,747 ms | 0 |
| The same with factor 1000 added | 438 ms | 1,314 ms | 0 |

Hashing by credential was not run with failures, since it collapsed without them.

## Costs

- `burst-faults --haproxy` is slower. On a quiet machine its p99 was 1,640-1,830 ms in six runs, against 1,160-1,310 ms in three with `balance random`.
  The likely cause is that the workload fails three current combiners, each of which holds a large share of the pushes. A key for every 8 requests did not help: 1,440-1,900 ms.
- Up to 31 concurrent requests of one repository use one instance, however large they are. Nothing bounds the repositories that hash to one instance.
- Event streams have their own count, so they spread without spreading the pushes.
- HAProxy itself uses 24-26 s of CPU in the main job, mostly to wake its threads. For 6,300 requests in 6 s on a shared machine, 12 threads used 6.7-6.8 s, 4 used 3.4-4.9 s, and one 2.7 s.
  A buffer of 16 KiB, `no-memory-trimming` and reused inner connections changed nothing measurable. `nbthread` is not set, since TLS needs the cores.
- The 7 health checks a second cost an idle instance 0.24% of a core, and HAProxy 0.4% for each instance. They stay: a longer interval adds directly to every failover.

## Counting pushes apart from reads

A sole writer commits sooner, so pushes got their own count, with a key for every 128. In `mixed --scale 0.2`, the busiest repository's push p99 rose from 0.7 s to 0.8-4.5 s,
and that of fetches from 0.7-1.1 s to 2.2-5.5 s. The reads had fewer keys too, and probably saturated their instances of 3 cores. The two sets of runs were on different commits. Not kept.

## On a more realistic store

The main job with `--seed 1`, with and without `--store-tls --store-bandwidth 90 --store-late-visibility`. The TLS handshake costs CPU, but has no added latency.

| Routing | Store | Push p99 | Server CPU | Read |
|---|---|---:|---:|---:|
| Random | default | 414 ms | 46 s | 4.82 GB |
| Random | all three, on two commits | 443 and 480 ms | 50 and 68 s | 4.96 and 4.78 GB |
| Affinity | default | 355 ms | 30 s | 0.15 GB |
| Affinity | all three | 414 ms | 31 s | 0.16 GB |
