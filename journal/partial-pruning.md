# Pruning a busy repository without surveying its recent packs

## Problem

A pruning walked every ref over every live pack, and rewrote each pack with one unreachable object. In a busy repository that is nearly every pack, four times
per retention period T, and the sweeps of several instances did it at once. Each run also read every slot of T. With scaled periods, pruning was the largest cause of store traffic.

## Design

The operations are still `condemn` and `retire`. A sweep's pruning is *partial* if the *recent* packs, whose oldest push is younger than T, exceed one segment.

| Part | Choice | Instead of |
|---|---|---|
| Recent packs | They stay. Each ID that they refer to and lack is a root. | Walking them, which costs what the repository has received in T |
| Reference lists | Parsed once by the first pruning that sees the pack, stored under `derived/`, rebuilt if unusable | A trailer section, which every pack merge would pay for, also in repositories that never prune. A list in the state would need rules in backups, forks, `verify` and `recover`. |
| Their content | The references of every commit, tree and tag, as whole IDs | Change lists, which omit thin bases |
| The walk | The existing one, from the roots that old packs hold, so bitmaps cover the default branch | A walk that stops at recent packs. It needs the reference list of every old segment too. |
| Inputs | An old pack of which the pruning drops three objects for each that it copies, or that has been live for 2 T and holds any garbage | Every pack of age T. With branches that live for T/2, all their objects would be copied. |
| Objects that a segment has too, such as thin bases and promoted objects | Not copied, once their entries there have been read past the cache | Reading the segments whole: a few thin bases would read the whole history |
| Before `retire` | No walk, unless a ref, a retained value or a new pack names a dropped object | |
| Discard lists | The times and lost values of up to 16,384 slots, under `derived/`. The hash of the last slot identifies the history. | Aligned ranges, which leave the last one to be read again |
| Who prunes | The sweep that holds a claim. A regrouping waits for it, since each of its steps rejects a plan. | |
| Age of a pack | `FirstSlot`, which a merge inherits | Its own slot, which each repack resets |

We first designed three more operations, which reserve the inputs and store a plan in parts. They are not needed: no merge takes an old pack while the repository is busy,
a replaced input only leaves its garbage to the next pruning, and a crashed pruning's segments count as copies in the next plan.

An exhaustive model of the protocol with zero grace and arbitrary pauses found no violation in 2.3 million states, and one without each of seven rules. It omits clocks, damage and the choice of inputs.

**Caches.** Only uploads up to the slot of the newest condemned pack leave the upload index. A layer of the tree cache stays usable if the default branch reached its commit when a partial pruning was planned.

## Costs elsewhere

- An unreachable object in a pack that is mostly reachable now stays for up to 2 T longer. `gc NAME` and purges still survey everything.
- An old copy of an object that only a recent pack needs is dropped without a read of that pack's copy.
