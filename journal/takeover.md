# Choosing and replacing a combiner without long listings

This entry describes the first policy and its test table. [commit-redesign.md](commit-redesign.md) replaced both.

## Problem

On MinIO, 300 pushes at once had a p99 of 3.3-3.7 s, and `sustained` made 17-59 pushes a second. The proxy's trace showed why. MinIO reads a file for each listed key,
about 23,000 a second in all. About 160 instances each listed 290 uploads beside their slot write: 46,000 keys, or 2 s. Under `sustained`, one stall of the combiner made
200 followers rank themselves, each past up to 1,000 decided uploads. Those listings timed out, were retried, and kept the combiner stalled.

The floor is one listing of the waiting uploads, by the combiner. Everyone else needs only to know that it is not their turn.

## Short listings beside a write

A contender lists 11 undecided uploads, and a loser ranks itself by the listing that it already has. Virtual time, with 45 µs per key served one at a time; 300 at once:

| Variant | p99, serial keys | p99, healthy store | Keys per push |
|---|---:|---:|---:|
| Whole listing | 68 R | 7.5 R | 175 |
| 35 uploads | 17.5 R | 7.7 R | 76 |
| 35, and no second listing | 12.4 R | 7.5 R | 59 |
| 11, and no second listing | 9.5 R | 8.1 R | 44 |
| **The same, and a new combiner starts at its shortest listing interval** | 9.5 R | 7.7 R | 48 |

The first three rows pool 11 runs, which hid that a short listing costs 0.5 R; 88 runs showed it. The combiner took the length of its first listing for the arrival rate, and
so listed too seldom. That is probably why [an earlier attempt](commit-policy.md#a-store-whose-listings-are-slow) was given up. The median at once is still 0.5 R higher.

| Alternating runs, p99 of 300 at once | Before | After (`e2abf33`) |
|---|---|---|
| MinIO | 3,304, 3,712, 3,497 ms | 620, 547, 536 ms |
| versitygw | 452, 465, 459 ms | 440, 434, 486 ms |

It introduced a bug, which the [review](design-review-data-path.md) found. An upload's age was relative to the newest one listed, and a short listing can hold only abandoned ones.
They were then committed days late. Age is now read from the clock that follows the store's, which also removed a special case.

## A race in place of a rank

A follower that times out proposes the next slot, and the winner combines. That is as many requests as a listing each, but they are small.

| Option | Verdict |
|---|---|
| List from one's own key, and let the last go first | The last always believes that it is alone |
| Draw lots, by the number of recent decisions | Too many winners when a burst starts, and several timeouts when it ends |
| **Race for the slot** | Built. It deleted the growing rank limit |

| Alternating runs | Before | After (`c87cd33`) |
|---|---|---|
| `sustained` on MinIO, 12 s, pushes/s | 35, 17, 59 | 151, 869, 873 |
| `burst-faults`, p99 | 1,004, 915, 908 ms | 961, 954, 888 ms |
| Virtual time, crash at 1,200 pushes/s: p99, keys per push | 21.8 R, 143 | 18.1 R, 15 |

## Replacing a healthy combiner

The run with 151 pushes a second had an idle store. Its local repetitions showed a new combiner every 400 ms, each replaced while it read 1,000 manifests. A scenario in which only manifest
reads are slow, by 500 ms, reproduced that in virtual time. Throttling of `uploads/` would have the same shape.

| Variant | p99, slow manifests | MinIO, 8 s, on a loaded machine: pushes/s, p99 |
|---|---:|---|
| Heartbeats by the newest listing that has ended with its reads | 1,144 R | 613, 4.3 s; 444, 4.9 s |
| The successor's slots state a quarter of its wait | did not end in 100 s | 616, 4.0 s; 404, 5.7 s |
| Heartbeats by the oldest listing that has not ended | 26.5 R | 258, 8.7 s; 205, 7.3 s |
| **The same; heartbeats and a successor's first slots state their interval, and no ranking passes 64 decided uploads** | 19.1 R | 631, 2.6 s; 569, 2.5 s; 578, 2.7 s |

These runs were in sequence. On a quiet machine the last variant made 1,033 and 1,049 pushes a second with a p99 of 1.9 and 1.8 s, and about half that rate in a third run.
It costs 0.6 R when a combiner really crashes (13.8 to 14.5 R in virtual time). The main job is unchanged: 543-606 ms and one run of 1,006 before, and 528-585 ms after, in eight alternating runs each.

### Wrong guesses

- "Backoff cures any livelock." It grew without bound, and the combiner still left after its idle time: listings that found nothing new had hidden its pending reads.
- "R is the same everywhere." After a stall the combiner's estimate was 85 ms and its followers' 57 ms, so a heartbeat every 1.5 of its R came after 3 of theirs.
