# Repacking only the default branch of a busy repository

## Problem

One repack runs at a time, at 10-26 MB/s of input. The fleet target pushes 200 MB/s, so [unoptimized bytes grew without bound](bugs/compaction-falls-behind.md), and with them the
history that a clone of the default branch walks without a bitmap. Only 1.6% of the pushed bytes ever reach that branch, and the delta search gains 5% on the others.
After the load, one instance needed about 13 hours for one busy hour (computed).

## Design

| Part | Choice | Instead of |
|---|---|---|
| When | The packs that no merge takes exceed one segment, in the slot in which the next repack would start | All unoptimized packs. Merges move those to later slots, so later states would disagree about an earlier slot. |
| What | A fetch of the default branch whose only have is the last promoted commit, minus what segments hold | A walk that stops at any commit in a segment. A pruning's segment can hold a commit without its blobs. |
| Operation | `promote`, rejected after a rewind | A numbered `condemn`. Each one tells a running pruning that its inputs were copied, and takes the number of its next segment, so no pruning would end. |
| Owner | Whoever claims the 20 s period, and the next, which gives a promotion every 40 s | The instance of every 64th update. The log does not show how many bytes a merge adds, and one large push would wait for 63 more. |
| Small segments | Four of a size class are merged by a separate job | Adding each segment of up to twice the input's size, as a repack does. That is on the serial path, and writes 2.85 times the bytes. |
| End of the load | Less than one segment in 2 minutes, 3.3 MB/s: what one repack at a time sustains with that amplification | A grace period without a slot, which a monorepo never has |
| Groups of the backlog | Each ends once it exceeds half a segment, and has its own claim | Filling each segment. A group's end then depends on the next pack, which another instance may have removed. |
| Duplicates | The repack of a group omits what promoted segments hold, and names them in its `replace` | Keeping them, which doubles a repository whose pushes all reach the default branch. Or a pruning per segment, of which only one runs at a time. |

Merges of promoted segments write each byte once more at the target's 130 MiB per promotion, twice at 16 MiB and four times at 1 MiB (`TestPromotedSegmentsAreRewrittenOncePerSizeClass`).

## Hazards

- **A promotion that ends between the plan of a purge and its `condemn`** would keep the purged objects in a pack that the plan lacks. Their removal from the default branch is a rewind, which rejects it.
- **A pruning and a repack can each drop a copy in favor of the other's.** The pruning omits an object of a promoted segment because a merged pack has it, and the repack of that pack omits it because the segment has it.
  The log rejects the later of the two.
- **A damaged promoted segment** must not become the only copy. The repack reads the omitted entries from the store, past the cache.

Each has a test that pauses at every store request or damages the segment. The first two fail without their rule. The simulation passed 2,400 seeds with small segments, which had 755 accepted promotions.
Those seeds also showed that the renewal of a claim overwrote its nonce; it now uses put-if-absent.

## What a second reading found

This reading is model-labelled. Each row has a test that failed before.

| Finding | Figure | Rule now |
|---|---|---|
| A repack read only the omitted entries of a holder. Damage elsewhere in it left those objects in a pack that `gc` could no longer drop. | `gc` failed for 7 of 15 positions of the damage | The holder is read whole. A process repeats that at most once an hour, since the branches of one group may be in a hundred holders. |
| A promotion and the repacks of the backlog stored the same objects | 129 and 135 stored objects for 120 | Promotions run only while the repository is busy, and groups wait for the last one. A rule in the log was rejected: `gc` and the promotions of a busy repository would supersede each other. |
| A group of just over half a segment leaves one that is not full, and a sweep merged only one group of those | 27 hourly sweeps for 54 groups; now 1 | Those outputs form shared groups too, and a settlement repeats their merges. They follow the backlog: ahead of it, they left 3.2 MiB unoptimized where the load test allows 1. |
| Each step of a regrouping raises the validation floor, and so rejected every promotion once the load had returned | No promotion in 100 s | A regrouping stops while there is a backlog |

With stock git, segments of 7,800 objects, 7,200 commits and one of three instances killed during the repacks, the repository settled to 74 MiB if every branch
reached the default branch, and to 44 MiB if a tenth did. `git gc` gave 88 and 41 MiB. Both keep the poor deltas of `git fast-import`: `git repack -adf` gave 14 and 16 MiB.
A clone of all branches took 3.5 s with the backlog and 2.5 s after it. These are single runs on a loaded machine, before the last two rules were final.

**Regrouping.** At first it rewrote each segment of a backlog, one at a time, because only a segment's own role recorded that it was regrouped. That repeated the 13 hours for one busy hour.
It now keeps the segments that lose no blob, and `advance_regrouping` records how far it has come. `TestRegroupingSkipsTheSegmentsOfShortBranches` had 8 of 8 segments rewritten, and allows one.

## Gain

`a23fc376` against `fa869c31`, which adds only the promotions, alternately, three runs each on 32 idle cores: median (range). The repository has a million objects, and receives 61 MB/s for 66 s.

    packlog-bench mixed --shape monorepo --seed 1 --instances 30 --push-rate 300 --agents 1500 --agent-branches 3000 --checkout-rate 30 --merge-rate 4 --streams 0 --repositories 1 \
      --fleet-rate 0 --creation-rate 0 --slow-rate 0 --error-rate 0 --duration 66s --windows 6 --timeout 30s --branch-lifetime 0s --old-fetch-rate 0

| | Before | After |
|---|---:|---:|
| Written by repacks, MB | 1,707 (1,237-1,773) | 538 (441-568), until the backlog began |
| Written by promotions, MB | | 105 (99-124) |
| All bytes written per push, P | 4.10 (3.98-4.12) | 3.81 (3.75-3.88) |
| All bytes read per push, P | 7.01 (6.86-7.03) | 6.42 (6.38-6.69) |
| Most unpromoted updates at the end of a window, at about one a second | | 23 (22-40) |
| Unoptimized MiB at the end | 2,746 (2,528-3,215) | 3,696 (3,685-3,809) |
| Push p99, ms | 516 (492-670) | 501 (499-510) |
| Then a cold blobless clone of the default branch: s; GETs | 4.0 (3.8-4.4); 1,159 (1,095-1,305) | 3.5 (3.3-3.8); 722 (389-841) |
| **The same of all 10,000 branches:** s; GETs; MiB sent | 5.2 (5.2-5.7); 2,703; 109 | **6.1 (6.1-6.5); 3,571; 118** |

So a clone of all branches is 17% slower, because a third more of them are in merged packs. These runs hold two or three promotions each. Neither 200 MB/s nor a longer run was measured; `TestPromotionsKeepUpWithPushesAboveTheSpeedOfARepack` models ten minutes.
At 100 pushes a second, one run never had a backlog: the repack kept 540-700 MiB unoptimized.

| Further change | Before | After | Measured by |
|---|---:|---:|---|
| A promotion searches the newest packs first: its reads beside 20; 200 packs | 22; 202 | 8; 8 | `TestReadsOfAPromotionDoNotGrowWithTheBacklog` |
| Applying a pack merge beside 5,000 old packs, on every instance | 0.99 ms | 0.24 ms | `BenchmarkApplyPackMerge`, one run on a loaded machine |
| Planning after a push, beside the same | 1.46 ms | 0.36 ms | `BenchmarkPlanBesideBacklog`, likewise |
| Settling 24 groups on 8 instances, of which one crashes, in the time of one group | 24 (computed) | under 4.5 | `TestInstancesShareABacklogAndTakeOverAfterACrash`, in virtual time |

**Settled size.** Random histories of 7,000 objects in segments of 1,500 settled at 1.00-1.02 times the former size after promotions (two seeds), and at 1.02-1.03 times after shared groups alone (three seeds), which left 9 segments instead of 7.

## What failed

- **We expected the rewriting of small segments to slow a repack that is behind.** A repack that is due as soon as the last one ends then added segments only if its output became full. In the planner, with 26 MiB/s and 1 s per repack,
  that changed the bytes written per byte from 2.62, 2.35, 2.15, 1.90 and 1.48 at 4, 8, 10, 12 and 16 MiB/s to 2.62, 2.35, 2.14, 1.79 and 1.47. A late repack has large inputs, so the old rule already adds little.
  [The patch](promotions-late-repack.patch) applies to `8c91b443`.
- **We expected lookups to search the newest merged packs first.** Only those of requests on recent objects do, so a promotion limits its own view.
- **The tests put each operation in its own slot,** and so missed that no rule saw a rewind earlier in the same slot. `f7ba2e6a` fixed that.

## What remains

- The repack of a group still looks for parents in every live pack, so its reads grow with the backlog. So do those of a promotion with the segments, and with the age of the oldest merged branch.
- Promotions run one at a time. A default branch that gains more than one repack takes still falls behind until the load ends.
