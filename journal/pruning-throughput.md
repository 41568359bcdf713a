# Pruning as fast as garbage arrives

## Problem

On separate machines, at 400 pushes a second, one [partial pruning](partial-pruning.md) took about 250 s and retired 46 s of pushes. [One instance](fleet-bottlenecks.md#pruning) parsed every recent pack,
and then copied the surviving objects into segments, with their large blobs. Those survivors are the branches that continue in a pack that stays, so every pruning has them, whatever it removes.

## Design

| Part | Choice | Instead of |
|---|---|---|
| Reference lists | The pack merge whose output is final collects them while it verifies that output, if the repository has a backlog and a pending pruning. It parses only the entries in which a tree differs from its base. | Every merge or repack. Without a backlog, a repack soon replaces the pack. |
| Survivors of unoptimized inputs | Merged packs that keep their pointers. Each is a `condemn` without inputs, which names its *sources*. | Segments, at 7-18 MB/s. One pack with the `condemn` would exceed a segment's content, and be split. |
| Their reads | Only the kept entries and their delta bases | Whole inputs: 0.14 of the pushed bytes (computed) |
| Which pointers stay | Those whose attachment has no dropped object, by a read of its index. The output gets a row for each of its objects, also for a thin base that a segment holds. | Every pointer. The attachment would keep dropped objects that no index shows, so a purge would miss them. |
| A blob that two inputs have | Is read, as in a pack merge. If a source is damaged or replaced, a segment takes its objects from any pack. | Keeping one pointer, which can drop the only intact copy |
| Later batches of a run | Survey only what the first one surveyed, and reuse its roots | A new cutoff for each, which reads every list again and copies further branches |
| Duplicates among the surveyed packs | Resolved in one pass | Three lookups per pack, each of which searches every earlier pack |
| Overlap | Ref values with reference lists; the purge record with the outputs; the attachment reads, build and upload of four outputs | Builds in parallel, or in the queue of pack merges, which must not wait |

[The model](attachments-model.py) gained this pruning and a repack. Its 1.4 million states are safe. It finds a violation if a source need not be live, and if an attachment may have an object that its owner lacks.

## Results

One run each on 32 idle cores, with the store in memory, and with a print of each step's duration added. **The same runs were not made before the change,** so no part's gain is measured alone.

    export PACKLOG_ALLOW_SHORT_PERIODS=true PACKLOG_SWEEP_INTERVAL=10s PACKLOG_GRACE=20s PACKLOG_RETENTION=60s PACKLOG_MEMORY_LIMIT=4GiB PACKLOG_DISK_CACHE_SIZE=0
    packlog-bench mixed --seed 1 --shape monorepo --instances 12 --agent-branches 2000 --branch-lifetime 20s --checkout-rate 1 --old-fetch-rate 0 --streams 0 --repositories 1 \
      --fleet-rate 0 --creation-rate 0 --slow-rate 0 --error-rate 0 --merge-rate 0.4 --push-rate 800 --agents 4000 --duration 500s

| | Separate machines, before | 500 pushes/s, 240 s | 800 pushes/s, 500 s, `489ab0d3` |
|---|--:|--:|--:|
| One pruning in the steady state, s | about 250 | 20-22 | 36-41 |
| Interval between prunings, s | | 40 | 60 |
| Inputs of each, GiB | 3.9 | 4.1-4.8 | 9.9-11.6 |
| Pruning's reads; writes, P | | 0.12; 0.02 | 0.12; 0.01 |
| Stored GiB, last window / middle | grew | 1.52, still filling | **1.06** |

At 800 pushes a second, the ten windows ended with 6.3, 19.1, 27.2, 30.6, 38.8, 36.2, 35.0, 33.1, 32.7 and 41.2 GiB; each pruning removes 11 of them at once.
Push p99 stayed between 600 and 763 ms, and none of 398,435 pushes failed. The machine was 68% busy, and 1,000 pushes a second were not run.

| Step, mean of 7 prunings at 800 pushes/s | s | MiB |
|---|--:|--:|
| Reference lists, mostly parsing about 500 packs that are still to be merged | 5.6 | 189 |
| Indexes of the surveyed packs | 7.7 | 145 |
| Walk, choice of inputs, and reads of other copies | 7.4 | 155 |
| Outputs | 7.0 | 510 |
| Check before `retire`, again mostly those small packs | 7.6 | 244 |

One instance thus works for two thirds of the time, and the outputs and small packs do not grow with a batch. A claim stays for 20-40 s after its last renewal, which rounds the interval up.

## A claim expired early

Collection deleted the keys of a claim after the grace period, although each covers up to 40 s. With a shorter grace period two instances pruned at once, and one's work was rejected. The keys now stay for at least 40 s.

## A damaged input stopped every partial pruning

A user replaces a damaged blob by pushing it again, so its intact copy is in a recent pack. The segment that should have taken the blob read only the packs of the walk, which omit most recent ones.
Each sweep failed on that until the copy had aged by a retention period. A corrupt pointer failed even earlier, in the choice of the outputs. No object was lost.
A segment now repeats its build on all live packs after damage, and an unreadable pointer leaves all kept objects to segments. A damaged index of an input still needs `gc NAME`.

## Code that partial pruning has not replaced

`gc NAME`, purges and the sweeps of small repositories still survey every pack.

| Code | Why it stays |
|---|---|
| `lastPrunedSequence`, `smallInputSize` | Without either, `TestPruningEndsWhileEveryNewPackHasUnreachableObjects` fails: `gc` restarts beside pack merges |
| The cancellation of a large rescue | Without it, `TestPruningEndsWhenARestoredBranchExceedsASegment` fails. A `retire` has one pack, in a partial pruning too. |
| `Condemn.SurveyedSegmentCount` | Released slots hold it, and their replay depends on it. It also tells a whole pruning of the outputs of a partial one. |
| `inventory.listDiscardedValues` | Purges call it. It now shares `Operation.ListDiscardedIDs` with the pruning. |

## What remains

**A pruning does not yet cost only what it removes.** With 14 days of retention at 1,000 pushes a second, it would not finish (computed):

- It is due after a quarter of the retention period, and each batch reads the indexes of all old packs: 9 billion objects. A retention period of one hour has 27 million, in 7 batches.
- Each batch looks up its dropped objects in all recent packs, reads the lists of the old packs that it leaves to later batches, and walks the history of the default branch.
- A run holds the ref values of the whole retention period in memory: 300 million.

`TestReadsOfABatchDoNotGrowWithTheExpiredPacks` is expected to fail: the first batch makes 22 reads of packs among 16 expired ones, and 166 among 160.
That needs reference lists per cohort, and a join by ranges of IDs on several instances.
