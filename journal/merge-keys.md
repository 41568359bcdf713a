# The keys of merge calls

## Problem

One push decides many merge calls, so the [key of a push](idempotency-keys.md) cannot serve them. Format 3 stored the first copy of each keyed call beside the log, under `first-merge/`.
That key decided answers, so it needed what the log already has: claims against a store that overwrites, a record of the deleted sources, and two kinds of marker against steps of the store's clock.
Five key patterns still left one way to merge twice, and a keyed merge on MinIO took 18 round trips instead of 10.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The state's lists of 64 receipts, and a search of the slots | A batch has up to 1,000 calls, and a cold instance would read an hour of slots |
| A list in the metadata | Every delta checkpoint would repeat it: 158 KB at 4 merges a second |
| The table of ended queue entries | It keeps records for 7 days, so merges would fill it, and evict those entries |
| Expiry by the time of the slot, in the state machine | A verdict would depend on a clock |
| **An expiring table of its own, from key to slot** | 11 bytes per key in a full checkpoint, and only new keys in a delta |

## Design

Copies no longer agree on a request before they run. Each resolves its own sources, and they agree on the outcome: **the log rejects an operation if one of its keys was decided after its observed slot.**
The author has looked at the earlier slots. After any error it looks the key up again, and answers from the slot that it finds. Keyed additions to a merge queue use the same table and rule.

| Verdict | Operation |
|---|---|
| The call is in a batch | That push. The key is the prefix of the request's ID, which all copies share, so a copy also inherits the lease of a dead one. |
| A refusal, or no source changes the branch | `merge_answer`. A push would reject the concurrent merges into every other branch. |
| Which sources were deleted | A field of the push that deletes them, under a second key, or a `merge_answer` if none is. The deletion and its record are now atomic. |

A key has expired once the store's clock and the host's both date its slot over 61 minutes back. The call decides that, so collection only drops records, and needs no due marker.
Requiring both clocks also fixed [two forward steps](bugs/clock-step-repeats-keyed-merge.md). The table outlasts a deletion and an erasure, or a copy could merge into the next repository of the name.

A key that format 3 stored refuses its copies with an unknown outcome until collection deletes it. Replaying it would have kept its decoder and its claims for one hour of each bucket's life.
The lookup is one GET, and ends once the repository has dropped its first key of format 4.

## Figures

Round trips of one call on a warm instance, in virtual time:

| Call | `aws` before | After | `minio` before | After |
|---|---:|---:|---:|---:|
| Merge without a key | 6 | 6 | 10 | 10 |
| With a key, including that GET | 8 | 7 | 18 | 11 |
| Its copy | 3 | 2 | 6 | 3 |
| No change, without a key | 2 | 1 | 2 | 1 |
| No change, with a key | 4 | 4 | 10 | 8 |

`packlog-bench land`, whose calls have no keys, took 4.0, 2.0 and 2.3 s before, and 2.1, 2.1 and 2.2 s after.

### What a call reads in a busy repository

`mixed --seed 1 --shape default` for 40 s, with 16 instances, 30 pushes and 1 merge a second, and a temporary cause for each phase. Four in five calls had a conflict.
One run each on a loaded machine, so the times are rough. The bytes omit the log.

| Version | Calls | Trial merge, MB | Description of conflicts, MB | Batch and push, MB | Conflict, p50 ms |
|---|---:|---:|---:|---:|---:|
| Before | 184 | 222 | 211 | 22 | 929 |
| **The description uses the tree cache, as the trial does** | 172 | 228 | 2 | 36 | 598 |
| It also reuses the trial's paths | 174 | 252 | 6 | 21 | 590 |

The last gains nothing more, and would give a call and its copy different code. What remains is the trial merge, which each call runs on its own instance so that one without a change needs no push.
This was not repeated on separate machines, where a call read 31 MB and few had a conflict.

## Costs

- A keyed call that changes nothing now takes a slot. A client that polls a blocked merge through a balancer writes one per call.
- A repository takes 25 keyed calls a second for an hour, and [refuses further keys](#faults-that-a-second-reading-found). One writer can use up that limit unless its token has a write rate.
- A copy that is killed before any verdict no longer fixes the sources, which the manual never promised. The next copy merges their current commits, as the first one could have done.
- A late copy describes a conflict with the limits of its own token.
- The service lost only 70 of 4,893 lines, and the product 38: the table and its rule replace most of what was deleted.

## Faults that a second reading found

Each has a test in `key_faults_test.go` that failed before its fix.

| Fault | Rule now |
|---|---|
| At 120,000 keys the log evicted the oldest quarter, whatever its age. A copy then merged again, and undid a rollback. | The log evicts nothing. At that size a new key drops the oldest quarter if it has expired, and otherwise gets 429. Dropping each key as it expires would rebuild the table on every instance for each call. |
| The log rejected a copy's refusal because another copy had merged, and the store then failed. The client got that rejection, status 409. | The rejection of a `merge_answer` is an unknown outcome. |
| A call was paused for an hour, while its copy was refused and a sweep dropped the key. It then merged. | The horizon counts as a verdict on every key, in the log and in the call. A call that is delayed before its first state checks that the horizon had expired at its arrival. |
| A refusal repeated the name of an absent branch, so one call could write a slot of 1 MB. | The logged name and message are truncated. |

The key of a deletion now includes the slot of the outcome, because two uses of a key can state the same observed slot. That was found by reading, and has no test.
A read-only token, one that may not write the branch, one above its write rate and a dry run wrote no slot.

## Not fixed

[A source that a fork withdraws without an acknowledgement](bugs/merge-lands-withdrawn-source.md) can still land. That is a race between two logs, and no key takes part in it.

## Checks that changed

| Former check | Now |
|---|---|
| Four tests that let the store overwrite the first copy or its claim | No such key exists. `TestPausedCallAndItsCopyHaveOneAnswer` pauses a call before each store request while a copy finds another source, and `TestPausedCallDoesNotUndoTheRollbackOfItsCopy` adds the rollback. `TestConcurrentCopiesHaveOneAnswerOnEveryProfile` requires that only slots are written conditionally. |
| `TestClaimOfAnExpiredKeyDoesNotAffectItsNextUse` | `TestExpiredKeyDoesNotAffectItsNextUse`, also without a collection and with `delete_sources` |
| Four tests of clock steps, which listed the keys | The same steps, with a check of the table. Two collect one minute later, for the margin between clocks. One was an expected failure. |
| `TestKeyedMergesOfAnInstanceWithAFastClockWriteDistinctClockMarkers` | Deleted with the markers |
| `TestBlockedCallWithAnEarlierObservedSlotWritesNoSlot` | It requires no slot without a key, and with a key one slot that rejects no merge and has no event |
| Four tests that paused a call at its first copy | They pause it at the upload of its request, which is now its first write, or at the check of its credential |
| The script `abandoned_merge_lands_replaced_commit` | It waits for two keys under `derived/`, and passes if it waits for one. `TestReplacedSourceIsNotMergedAfterItsReplacement` covers it. |
