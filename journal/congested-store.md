# A congested store must cost time, not failures

## Problem

On one machine the store is behind loopback and never short of bandwidth. The first `burst-clones` on separate machines
(200 cold instances on 25 machines; see [separate-machines.md](separate-machines.md)) pulled 4.5 GB through one link of
75 to 135 MB/s, and 35 pushes and 251 clones failed with "the object store is unavailable". The store was answering all
the time. Every logged cause was a GET that had timed out for 10 s.

The roofline is bytes over bandwidth: 4.5 GB at 133 MB/s is 34 s. No setting makes this run fast, but none of it has to fail.

## Steps

One run each, seed 1, on the same saturated link, of 2,300 operations:

| Version | Failures | Push p50 | Push p99 | Last operation | Read from the store |
|---|---:|---:|---:|---:|---:|
| 0. An attempt gets 5 s plus 1 s per 128 KiB; retries end 10 s after the first failure | 286 | | | | 4.5 GB |
| 1. An attempt ends only after 5 s without a byte; retries go on for up to 60 s while other requests get answers | 282 | 30.0 s | 60.4 s | 111 s | 6.6 GB |
| 2. Version 1, and timeouts grow by four times the age of the slowest request that makes progress | 44 | 22.7 s | 42.6 s | 53 s | 4.4 GB |
| 3. **Version 1; a timeout soon after a slow response is congestion and keeps the retries going; read-ahead is throttled** | **0** | 27.3 s | 42.7 s | 105 s | 6.8 GB |

Version 3 is what is built. Its two changes were not measured apart, so the throttle's own gain is unknown.

- **Progress, not rate.** With a thousand flows on the link, each gets about 130 KB/s at best, which was the old minimum.
- **`ErrCongested`.** For 30 s after a response that was still arriving after 1 s, a timeout counts as an answer: it does not
  trip the outage detector and it restarts the retry period, up to 60 s. An instance that is cut off from a fast store still
  gives up 10 s after the first timeout.
- **Throttle.** While a pack read of 256 KiB or more has been running for 2 s, other such reads that no request waits for
  start one at a time. Log requests, small reads and the blocks that a request is blocked on never queue.

## Wrong guesses

- **"The minimum rate is the cause."** Removing it changed nothing. An instance in this run has a handful of requests, all
  unlucky at once, so "others get answers" did not hold either.
- **"The first byte waits in a long queue"** led to version 2. `ss -ti` on the store then showed round trips of 50 to 70 ms
  and connections with `backoff:7 rto:32256`: single connections lose every retransmission and are dead for a minute. A long
  timeout waits on a dead connection, and uses up the retry period. Version 2 was faster in its one run, and still failed.

## Left as it is

- A timed-out read starts again from its first byte. Resuming with a range is safe, since a key has one content, and would save
  part of the 2.3 GB above the floor.
- A push on a cold instance reads about 8 MB of index before it can commit ([cold-reads.md](cold-reads.md)). That is 1.6 GB for
  200 instances, or 12 s of this link, and no order of requests inside an instance can give it priority over the other 199.
