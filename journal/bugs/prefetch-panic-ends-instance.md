# A panic in a prefetch would have ended the instance

- **Found by** a model that listed every goroutine of the server. No input is known to cause a panic.
- **Cause.** [The first fix](worker-panic-ends-instance.md) omitted the load of the tip hint, a push's read-ahead, the first sync and
  the queue write of a merge, and the checks of a Git LFS batch.
- **Fix.** The two prefetches log a panic, and the others return it as their request's error.
- **Test.** `TestPanicInAGoroutineOfARequestFailsAtMostThatRequest` injects one in the hint's load and in the queue write.
- **Cost.** None.

## Goroutines that still do not recover

| Goroutines | Why |
|---|---|
| `repolog`: the committer, its driver, syncs, observations, the readers of slots, checkpoints, ref blocks and uploads, and the writers of checkpoints and tails | They update state that all requests of a repository share, and others wait for them. After a recovery those could hang or get a wrong answer; a restart loses nothing |
| The store's hedges, multipart parts and monitor; renewals of upload markers and merge requests; the revocation list's refresh | They send store requests, and parse no client input |
| The caches' disk writes, evictions and timers | Shared state |
| SSH connections and sessions outside their command; the sender of a slow client's output; keepalives | They hold the state of a connection. The command, which parses git's input, recovers |

**Failed attempt.** A `recover` around every task of the log, with a panic injected into one of its first eight store requests. The process, which otherwise ends in all eight cases, survived. But in four of them
a push then waited for its whole timeout of 5 minutes, where a crash gets it retried on another instance at once.

**An unloaded ref block.** `RefMap` panics in place of reporting its refs as absent. Decisions and the replay of slots go through `ReadRefs` and
`TryApply`, which record the miss. In a request's own goroutine the panic fails that request.

**HAProxy.** It would send a request that ends its instance up to 11 times. It sees the same closed connection whether or not the request caused
the crash, so a lower limit for the one case also fails a push that meets several unrelated failures, and the manual promises 10 retries for that.
[A limit was tried](haproxy-repeats-fatal-request.md), and failed.
