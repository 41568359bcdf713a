# Pacing deletions

## Problem

S3 reports the result of a batch deletion for each key, and Hadoop's documentation of `BulkDelete` says that each key counts against the 3,500 writes a second of a partition.
We found no text of AWS on that, and contacted no cloud store. packlog had two faults:

- One failed key repeated its whole batch. On a mock that throttled 1% of the keys, `gc` sent 19,000 keys, removed 1,000, and exited with 1.
- Batches of 1,000 followed each other without a pause. The fault proxy charged one write per batch, so no benchmark had shown that load.

A repository with 1,000 pushes a second must also delete 1,000 uploads a second, and one instance does that. A `gc` or purge on an idle store should run at the store's speed.

## Repeating only the failed keys

An attempt may end with a `PartialDeletionError`, like a short write. The limiter, the monitor and the retrier treat that as an answer, and the retrier continues with the remaining keys in a new
retry period. If it counted as throttling, 1% of failed keys would make every batch a throttled attempt, and the budget of a sweep allows one of those in 3 s.
An attempt that removes no key is an ordinary failure, so a key that always fails ends the call after one retry period.

## Options for the pace

`TestDeletionsKeepUpWithPushesAndYieldToThem`, in virtual time: one partition of 3,500 writes a second with a burst of 350, 1,000 PUTs a second through 200 instances, and 1, 10 or 100 of them that delete without a pause for 60 s.
A batch takes 50 ms and 0.2 ms per key. Every row repeats only the failed keys. The last column is `TestDeletionOnAnIdleStoreReachesItsSpeed`, where batches of 1,000 without a pause take 25 s.

| Option | Keys a second, for 1; 10; 100 deleters | Throttled PUTs | 100,000 keys on an idle store |
|---|---|---|---:|
| No pace | 2,516; 2,550; 2,997 | 1.7%; 19%; 73% | 25 s |
| A fixed 2,000 keys a second per instance | 2,008; 2,499; 2,531 | 0%; 13%; 62% | 49.9 s |
| A rate that follows the throttled share, in batches of 500 ms | 1,383; 1,267; 2,062 | 0.1%; 0.1%; 0.6% | 25.8 s |
| **The same in batches of 250 ms** | 2,410; 2,180; 2,451 | 0.1%; 0.1%; 0.6% | 25.5 s |

The limit is 2,500 keys a second. The rate starts at 2,000, and grows by 50% a second until the store first throttles, and then by 5%. It is constant at a throttled share of 2%, and at most halves per batch.

- **The growth is relative.** With a constant step per instance, the growth of a fleet would depend on the number of deleters.
- **The change is linear in the share.** Halving on any throttled key would stop deletions on a store that fails 1% of its writes at random. Such a store now leaves the rate growing.
- **The instance's other writes count too.** A store might admit a whole batch and throttle the following requests, and the deleter would then see nothing. A separate `gc` process has no such signal.
- **Client requests and calls of up to 100 keys are exempt.** `--sweep-rate` bounds the small deletions of sweeps. The size alone was not enough: a merge deletes up to 1,000 notices before it answers, which took 3 s after a short collection under throttling.

## A batch that is throttled as a whole

The first version counted such a batch as all its keys, and so halved the rate. A model-labelled review tested a store that throttles whole requests at random, as the fault proxy does.
The halvings then added to the decreases for the process's throttled PUTs, and at 1% they cancelled the growth. The batch now counts as one of the writes since the last batch.
Only a throttled retry counts in full, because a batch above the partition's burst must shrink however many PUTs succeed.

Keys a second over 10 minutes of virtual time, with 1% of the requests throttled and 50 PUTs a second in the deleting process: 1,040 before, and 2,786 now.
With the 0.5% that the benchmarks' failure rate of 1% throttles, the first version already deleted 3,400 or more.

## On the mock

`gc --grace 0s` with 3,300 unused uploads, on an S3 mock with latencies of 24-40 ms and no quota. One run each, on a busy machine.

| Throttled keys | `36043081` | Now |
|---|---|---|
| None | 2.4 s | 3.5 s: the rate has no time to grow |
| 1% | exit code 1 after 12.8 s; 19,000 keys sent, 1,000 removed | 3.6 s; 3,348 keys sent, all 3,317 removed |

## Wrong guess

We wanted full batches, to keep the request count. But a batch of 1,000 exceeds the partition's burst even when the mean rate fits, so the rate settled at half of the free quota.

## Limits

The model's burst and speed per key are assumptions. Under a lasting random throttling above 2%, large deletions slow to 16 keys a second per instance.
