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
| An attempt that outlives its call | Not built. Its memory and its spool belong to the request. |
| **Election by the order of the leases, and the newest call after a failure** | Below |

**Wrong guess:** that a lease which ends without a batch always means a dead builder. With attempts of about 2 s, the builder's lease reaches the log just after its own push, and is then released.
Every waiter took that for a failure. A call now ignores the lease of a decided request.

**Wrong guess:** that the backoff can count from the last batch. The first hedge then began at the end of every attempt of 7 s. It counts from the first lease.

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
