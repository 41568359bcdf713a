# Pruning a busy repository without surveying its recent packs

## Problem

A pruning walked every ref over every live pack, and rewrote each pack with one unreachable object. In a busy repository that is nearly every pack, four times
per retention period T, and the sweeps of several instances did it at once. Each run also read every slot of T. With scaled periods, pruning was the largest cause of store traffic.

## Design

The operations are still `condemn` and `retire`. A sweep's pruning is *partial* if the packs that became live within T exceed one segment. A pack is *recent* if its oldest push is younger than T.

| Part | Choice | Instead of |
|---|---|---|
| Recent packs | They stay. Each ID that they refer to and lack is a root. | Walking them, which costs what the repository has received in T |
| Reference lists | Parsed once by the first pruning that sees the pack, stored under `derived/`, rebuilt if unusable | A trailer section, which every pack merge would pay for, also in repositories that never prune. A list in the state would need rules in backups, forks, `verify` and `recover`. |
| Their content | The references of every commit, tree and tag, as whole IDs | Change lists, which omit thin bases |
| The walk | The existing one, from the roots that old packs hold, so bitmaps cover the default branch | A walk that stops at recent packs. It needs the reference list of every old segment too. |
| Inputs | An old pack of which the pruning drops three objects for each that it copies, or that has been live for 2 T and holds any garbage | Every pack of age T. With branches that live for T/2, all their objects would be copied. |
| Objects that a segment has too, such as thin bases and promoted objects | Not copied, once their entries there have been read past the cache | Reading the segments whole: a few thin bases would read the whole history |
| Memory | One `condemn` takes four segments of objects, the newest first, and the run repeats. Older packs rarely refer to newer ones, so a long dead branch is not copied. | The oldest first, which every later batch keeps alive |
| Before `retire` | No walk, unless a ref, a retained value or a new pack names a dropped object | |
| Discard lists | The times and lost values of up to 16,384 slots, under `derived/`. The hash of the last slot and the slot of the last reset identify the history: a repair may add a deletion to a slot and keep the later hashes. | Aligned ranges, which leave the last one to be read again |
| Who prunes | The sweep that holds a claim. A regrouping waits for it, since each of its steps rejects a plan. | |
| Age of a pack | `FirstSlot`, which a merge inherits | Its own slot, which each repack resets |

We first designed three more operations, which reserve the inputs and store a plan in parts. They are not needed: no merge takes an old pack while the repository is busy,
a replaced input only leaves its garbage to the next pruning, and a crashed pruning's segments count as copies in the next plan.

An exhaustive model of the protocol with zero grace and arbitrary pauses found no violation in 2.3 million states, and one without each of seven rules. It omits clocks, damage and the choice of inputs.

**Caches.** Only uploads up to the slot of the newest condemned pack leave the upload index. A layer of the tree cache stays usable if the default branch reached its commit when a partial pruning was planned.

## Results

Single runs on a shared machine that was 73-97% busy, so only the bytes count. P is the size of a push. Each run passed the checks of the benchmark.

    export PACKLOG_ALLOW_SHORT_PERIODS=true PACKLOG_SWEEP_INTERVAL=10s
    common="--seed 1 --shape default --instances 4 --agent-branches 2000 --merge-rate 0.4 --checkout-rate 2 --streams 0 --repositories 1 --fleet-rate 0 --creation-rate 0 --slow-rate 0 --error-rate 0"
    PACKLOG_GRACE=30s PACKLOG_RETENTION=2m packlog-bench mixed $common --push-rate 50 --agents 250 --old-fetch-rate 1                          # long branches
    PACKLOG_GRACE=20s PACKLOG_RETENTION=90s packlog-bench mixed $common --push-rate 80 --agents 80 --old-fetch-rate 0 --branch-lifetime 5s     # short branches

| Workload | Commit | Pruning: P read; written | All causes | Stored GiB at the end; drift |
|---|---|---:|---:|---:|
| Long branches, 12 min | `5930b0b7`, before | 4.02; 2.53 | 8.7; 7.1 | 10.4; 1.46 |
| | The same with only this change | 0.60; 0.30 | 6.7; 5.8 | 7.7; 1.54, still filling |
| Long branches, 20 min | `374b35ad` | 0.73; 0.53 | 6.0; 5.4 | 7.1; 1.03 |
| Short branches, 8 min | `5930b0b7`, before | 3.30; 0.96 | 7.8; 5.0 | 4.9; 1.02 |
| | `4a018017`, with batches | 0.30; 0.09 | 4.4; 4.3 | 4.7; 1.03 |
| | `7d4f831d`, which has attachments, with the final test for a partial pruning | 0.27; 0.11 | 3.5; 3.1 | 3.4; 0.96 |

**That misses the computed 0.1 and 0.04 P.** With long branches, the benchmark's sample of 1,000 old branches holds 800 MB that are never mostly garbage, and is rewritten every 2 T.
With short ones, a pruning takes about 40 s of pushes, and copies the branches that continue in the next pack: 10%. That share falls with T. Each run also spends its first 1.25 T without pruning, which lowers all figures.
Repacks wrote more after the change, 2.45 against 0.95 P with long branches and 0.76 against 0.45 with short ones: they kept up for longer, probably because prunings no longer occupied their queue.
In the last two windows of the 20 minutes, push p99 rose from 0.56 to 10-16 s, as did that of every other operation, while other jobs raised the machine's load average to 300.

`TestRequestsOfAPruningBesidePushesDoNotGrowWithTheLog` counts 53-54 requests, besides polls of the log, after 260 and after 2,600 retained slots. It starts from the lists of a crashed pruning.

## What failed

- **We first made a pruning partial only if the recent packs exceeded a segment.** While repacks keep up, they merge each small output of a pruning with recent pushes, so no pack counted as recent.
  The run of 20 minutes had one such pruning, which rewrote 3 GB.
- **A mutex around the reads of reference lists** stopped virtual time in one of 1,200 simulation seeds.
- **A run that had held the claim never waited for another.** Its regrouping then rejected the next pruning's plan, minutes later.
- **An old duplicate of an object of a recent pack was dropped without a read of that copy.** A reference list omits its pack's own objects, so nothing led to the duplicate.
  With a corrupt entry or a lost attachment, the only intact copy was lost, which release 0.5.0 prevented. The plan and the `retire` now read those entries, and survey every pack if one is unreadable.
  Keeping every duplicate would copy each thin base and each repeated push; stopping at the damage would end all pruning for T.
- **A reference list held its pack's key,** whose manifest names refs and an actor. A paused pruning could have stored that after an erasure, so it now holds the hash.

## A fetch that unshallows a pruned commit

As in git, `fetch --unshallow` unshallows every shallow commit that the repository has, also one that no ref reaches. The `unshallow` lines precede the pack.
If a collection without a grace period prunes such a commit between the two, the fetch must fail, or the client would lack the commit's parents. It now says why, and its repetition succeeds.

| Rejected option | Reason |
|---|---|
| Unshallow only reachable commits | A clone of a branch that was force-pushed later would stay shallow |
| Plan the pack before the lines | The protocol has no keepalive there, and the objects can still be deleted during the write |

## Costs elsewhere

- An unreachable object in a pack that is mostly reachable now stays for up to 2 T longer, counted from the last rewrite of that pack. `gc NAME` and purges still survey everything.
- Each batch looks up the objects that it drops in the recent packs, and reads the entries that it finds. The runs above preceded that; the test of requests still counts 53.

## What remains

[A later entry](pruning-throughput.md) moves the parsing to the pack merges, and ends the copying of large blobs.

- The survey reads the indexes of all old packs, so it grows with the history of the default branch. Each batch reads one list per recent pack.
- One instance does all the work, and the first partial pruning parses every recent pack and reads every retained slot.
- A rescue above one segment still cancels the pruning, and `gc NAME` can still restart beside traffic.
