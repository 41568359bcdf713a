# One builder for each batch of merges, and merge bases without a walk

## Problem

On separate machines, merge calls took 6-17 s, made 490 reads of 38 MB each, and collapsed into timeouts. [fleet-bottlenecks.md](fleet-bottlenecks.md#merge-calls) has the measurements. There are four causes.

1. Every waiting call built the batch after at most 11 s, and no losing attempt was canceled.
2. **The builder was the oldest call, which is the next to time out.** After one stall, each builder ended a fraction of a second later, so the failure outlasted its cause.
3. Every call made a trial merge, although a push followed anyway.
4. **The reads followed the merges, not the live packs.** A search for merge bases reads every commit that the branch has gained since the source forked.
   A branch of the workload lives for 20 s, so that is 80 merges of 4 commits, each in the pack of another push: 320 reads. Six local instances hid this, because each had them cached.

## The builder

The order of the leases in the log elects it. [The package's README](../internal/service/merge/README.md) has the rules. A call that takes over commits its lease first, and builds only if none precedes it.
It sends that lease later than a running builder sends its own, so the order does not depend on the store's latency. That replaced the election within each process.

A stalled builder and a slow store look alike, so a lease cannot exclude others for ever. Each lease multiplies the wait by 2.5, and the attempts grow with the logarithm of their duration.

| Option | Result |
|---|---|
| Cancel a losing attempt, and nothing else ([patch](fleet-bottlenecks-cancel.patch)) | No timeouts up to 6 s per attempt, and 119 of 120 at 7 s. It leaves cause 2. The two tests that it failed assumed that a lost attempt runs to its end. |
| A lease before every attempt | Not built. It adds a commit to every batch. |
| A lease that the log rejects beside another | Not built. Its verdict would depend on the time of a slot. |
| An attempt that outlives its call | Added [later](#builders-that-their-clients-abandon) |
| **Election by the order of the leases, and the newest call after a failure** | Below |

In the model of a saturated store (`runOnSaturatedStore`), 120 calls arrive in 30 s, and the running attempts share the store equally.

| Duration of one attempt alone | 3 s | 5 s | 7 s | 10 s | 20 s |
|---|--:|--:|--:|--:|--:|
| Calls above a timeout of 15 s, before | 0 | 119 | 120 | | |
| After | 0 | 0 | 0 | 96 | 120 |
| Attempts; batches, with a timeout of 90 s, which no call reaches | 10; 10 | 7; 7 | 5; 5 | 8; 4 | 6; 2 |

A call waits for the running batch and then for its own, so timeouts are unavoidable once an attempt takes half the timeout.

**Wrong guess:** that a lease which ends without a batch always means a dead builder. With attempts of about 2 s, the builder's lease reaches the log just after its own push, and is then released.
Every waiter took that for a failure. A call now ignores the lease of a decided request.

**Wrong guess:** that the backoff can count from the last batch. The first hedge then began at the end of every attempt of 7 s. It counts from the first lease.

## Faults that a review found

| Fault | Cause | Fix |
|---|---|---|
| An acknowledged merge whose pack is missing | After a restart of the store, the author of an accepted push reads its pack back and stores it again. The watch took that push for a competitor's, and canceled those requests after 0.5 s. | The log's writer reports the acceptance, after which nothing cancels the attempt. Comparing tips would not do: two builders of one batch compute the same commits. |
| The same, for a waiting call or a repetition with its key | Only the builder checked the pack, and it may have stopped. | After an interruption, every call that answers from another's slot reads the pack, unless its base follows that interruption. It hashes one below 256 KiB, and reads the last byte of a larger one. A loss gives "outcome unknown". |
| 20 calls a second that change nothing starve a merge into another branch | One real merge made them skip their trial. Each then found an earlier one pending, and each of their batches superseded every other attempt. | Every call makes its trial for 1,024 slots after such a batch. That leaves about two of them in that time. |
| An attempt of 80 s took 177 s | Its lease expires after 55 s, and four later leases then counted as preceding. | An attempt that has seen its own lease is not preempted. |
| Six calls on slow instances wrote two leases and two releases | The lease's delay counted from before the reads of the requests. | A slow instance waits 1.5 s longer for both leases, and writes none. |

## Builders that their clients abandon

On separate machines with saturated instances, merges stopped after 90 s: 20 batches in 6 minutes, 632 lease writes, and 504 for nearly every later call. An attempt took 3-6 s, and over 20 s on a slow instance.
The clients' timeout was 30 s, and HAProxy aborted about 3% of the running requests each second. A builder had usually waited for 20 s, so its attempt ended with its call. Each lease that ended also restarted the wait of every other call.

1. **An attempt with requests of other calls continues for up to 60 s after its call is canceled.** The handler returns only then, so the memory and the spool stay those of the request.
2. **The holder of the first lease builds at once,** and the end of a lease postpones no holder of another.

The model `overloadedFleet` has those aborts and that timeout, 250 ms per store request, and 480 calls in 120 s. Each cell is the calls that timed out; the sources that were merged, in two runs.

| Duration of an attempt | Before | 1 alone | 2 alone* | Both |
|---|--:|--:|--:|--:|
| 4 s, and 20 s for a quarter | 3-4; 478 | 1-3; 479-480 | 0-4; 478-480 | 1-2; 479-480 |
| 10 s | 73-96; 460-462 | 6; 480 | 95-431; 49-434 | 6-7; 479-480 |
| 20 s | 451-452; 114 | 323-342; 467-471 | 480; 0 | 315-336; 466-471 |
| 8 s, after a stall of 35 s | 63-283; 315-458 | 74-119; 410-474 | 219-480; 0-299 | 60-133; 444-476 |

The first change is the gain. The second alone does harm, because the holder of the first lease is an old call, and beside the first its gain is within the noise. It stays because it bounds the idle time after a lease.
\* Without the rule that the newest call takes over. That rule stays too: without it, `TestCallsRecoverFromAStallThatExceedsTheirTimeout` fails.

A call must still live until its attempt starts. With real servers, 550 ms per store request and 80 calls, a timeout of 7 s merged 32 sources instead of 11, and one of 5.5 s merged 5 instead of 1. Nothing was measured again on separate machines.

## Merge bases

Each batch stores `RecentUpdates`: for the last batches, the old value of the branch and 4 bytes of each commit that was added. If every path from a source leads to one of those values
without passing an added commit, the newest such value is the only merge base. A collision of 4 bytes causes only the full search. The record states facts about commits, so no operation on the repository can invalidate it.

| Option | Result |
|---|---|
| Prefer the packs of the sources | Not built. The reads are of other branches. |
| Copy the merged commits into the batch's pack | Not built. One read per batch since the fork, and validation would read the trees of those commits. |
| One instance keeps building, with a warm cache | Not built. It needs work outside any request. |
| The same record in the state | Not built. Every checkpoint would hold it. |
| **The record in the batch's operation** | A cold merge 80 merges after its fork: 36 reads of packs instead of 345, and 12 round trips instead of 16. That is as after 8 merges. |

It adds about 100 bytes to a batch for each second of the last 4 minutes at 4 merges a second, and 45 bytes to a merge in a quiet repository.
A source that forked earlier, or a push to the branch since, still causes the full search, once per batch. The merge queue does not use the record.

## Under load

`packlog-bench mixed --shape monorepo --objects 100000 --instances 24 --push-rate 60 --agents 300 --merge-rate 4`, for 70 s on a busy machine. The figures are means from the request logs, of one run each.

| | Before | After |
|---|--:|--:|
| A call: GETs; MB | 21; 2.35 | 14; 0.84 |
| A waiting call: GETs; MB; phase `read`, ms | 13; 1.75; 374 | 3; 0.16; 36 |
| The builder of about 7 sources: GETs; MB; `read`, ms | 69; 5.8; 1,146 | 80; 4.9; 642 |
| Duration: p50; p99, ms | 2,523; 4,487 | 2,352; 3,754 |

The waiters' row is the gain of omitting the trial merge, and the builders' that of the record. In a further run with spans, no batch of the second half used the full search. Nothing was measured on separate machines.

**The limit** for a source of 4 pushes is 5 reads, its request and its uploads, of about 0.2 MB. A builder makes 11 of 0.7 MB: it reads both ends of each upload, and a third of its reads belong to the push.
A batch needs about 8 round trips: the previous slot, the listing, the requests, two for commits and trees, and three for the commit. A call waits for 1.5 batches after a sync and its PUT, which is 14 round trips or 0.8 s. The loaded machine took 2.4 s.

## `land` had not become slower

Its p99 was reported as 2.1 s for `5930b0b7` and 2.1-2.5 s later, from three runs each. These are six runs each of `land --seed 1` on 32 quiet cores, from the request logs. A `*` marks a run in which a call decided a second batch.

| Build | p99, s | GETs, thousands |
|---|---|--:|
| `5930b0b7` | 2.03*, 2.08, 2.10, 2.12, 2.60, 5.02* | 12.1-16.9 |
| `6fbc45b3` | 2.07, 2.15, 2.54, 2.69*, 2.84*, 3.41* | 11.9-15.2 |
| This change | 1.93, 1.97, 2.09*, 2.12, 2.15*, 2.32 | 4.7-5.3 |

The old builds have the same two modes, and the same requests. If the first builder lists the queue before the last request has arrived, a second batch follows, and its conflicts repeat their merges after that.
The two slow runs with one batch had builders that read for 0.8-0.9 s instead of 0.45. Six runs cannot exclude that the second mode became more frequent.
