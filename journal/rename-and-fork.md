# Fork and rename across two logs

## Problem

A fork or a rename changes two logs, and no operation is atomic across them. The process may die or pause at any step,
while another one repeats the request and collection runs.

## Design

A fork commits a pin in the source, and then a create in the target that names the pinned packs. It takes at most 7
sequential round trips on a cold instance and reads no pack. Collection removes a pin whose create never came, after it
has fenced the target; a fork that was only paused then gets "validate again" and starts over with a new pin.

Forking one small template 1,000 times through two instances, 40 at a time, with 30-80 ms per store request and a load
average above 200, took 17 s (p50 611 ms, p99 1,164 ms) and stored no pack. An API commit to the template took 317 ms
before and 280 ms after (medians of 7). Listing those forks took 259 ms for a page of 100, and 1,108 ms for 1,000.

A rename has no record of its own progress. It reads both states and takes the one step that they imply, in a loop:

| Source | Target | Step |
|---|---|---|
| active | free | freeze the source |
| frozen for this target | free | pin, and create the target with the slot of the freeze |
| frozen for this target | created from this freeze | replace the source with a redirect |
| frozen for this target | another repository | unfreeze the source, and fail |
| redirected | created from this freeze | done |

So resuming is the same code as starting, and two concurrent calls cooperate. The redirect grants nothing: git follows it
with a new request, which is authorized for the new name. The API reports the new name as an error instead, since a
client that followed a redirected `DELETE` would delete the renamed repository.

## What the tests found

The tests pause the operation at each of its store requests in turn. Meanwhile another instance collects with no grace,
deletes the source, pushes, takes the target's name, or runs the same rename.

They found one fault. I read the source before the target, so that the target's state includes every step that the
source's implies, and thought that sufficient. But a call that pauses between the two reads sees an active source and an
existing target, and failed with "already exists" although its own rename had succeeded. The target records the slot of
the freeze, so a slot past the source's state now means "read again".

## Restore

Restoring a ref needs only the old value of its first update after the requested slot. That is a forward scan from the
slot, with no checkpoint. Restoring a deleted repository needs the whole state before the deletion, including pushes
that share the deletion's slot. The first version kept no checkpoint for that: collection checkpoints the deleted, empty
state and removes the older ones, so a restore replayed the log from slot 1. Now the checkpoint writer keeps the last
checkpoint before the latest deletion for as long as that deletion's pin exists. Writing a checkpoint in `Delete` was not
tried: it adds a PUT and a crash window, and would need the same rule to survive.

Measured in `TestRestoreCostDoesNotGrowWithTheLog`, on a cold instance, in virtual time with 50 ms per store request:

| Slots | Before: requests, round trips, time | After |
|---|---|---|
| 100 | 110, 12, 0.6 s | 15, 10, 0.5 s |
| 1,000 | 1,010, 41, 2.05 s | 12, 10, 0.5 s |
| 10,000 | 10,010, 322, 16.1 s | 12, 10, 0.5 s |

It costs at most two more keys per deleted repository. Keeping them for every deletion of a name would push the newest
slot out of the first page of the log's listing, and slow each cold open. A restore to an earlier slot still costs what
the "before" column shows.

## Fetching through an instance that has not seen the rename

The protocol v2 advertisement comes from cached state, which saves every fetch a round trip. So it can miss a rename, and
git follows a redirect only for that first request. On three instances, two answered `git ls-remote` of the old name with an
error. Syncing in the advertisement would charge every fetch for a rare event. Instead `ls-refs` and `fetch` continue on
the rename target, if the token may read it.

Git LFS had a similar fault: git-lfs uses the remote's URL even after git was redirected, so a clone of the old name
failed in its checkout. The batch request is now redirected too.

## A fork of packs that are not settled

A fork keeps the packs that were live when it was made. If those are uploads, they stay under `uploads/`, where sweeps keep finding them, and the
fork never gets the bitmaps of its source's later repack. Two repairs were considered, and neither was built:

| Repair | Drawback |
|---|---|
| The fork repacks what it inherited, and narrows its pin | A thousand forks of a fresh import store it a thousand times |
| The fork takes a new pin on the source's repacked packs | Only if the source has had no push since. Otherwise the fork would gain objects that were pushed to the source later. |

What was built changes no state. A fetch from such a fork checks its wants and haves against the fork's own packs, and then selects and
copies objects from those together with the source's optimized pack. Only what the wants reach is sent, so the source's later objects stay out
of reach. That pack needs no pin: if it is deleted, the fetch continues on the fork's packs, as after any repack.

It costs a read of the source's log at most every 10 s. For scale, a full clone of django takes 3.6 CPU seconds on the imported pack and 0.27 on
the optimized one. Negotiation, pushes and API reads still use the fork's own packs. So does a repository that was renamed before its repack, or a fork of such a fork.

## A rename before the first repack

Merges leave inherited packs alone, and a rename makes every pack inherited. A repository that was imported under a temporary name and renamed thus never got
a commit graph or bitmaps. A `replace` of some inherited packs is what broke closure in [the paused repack](preconditions.md). So settling replaces all of them
through `condemn` and `retire`, keeping every object, if the unoptimized ones exceed an eighth of the optimized ones. A fork, renamed or not, still keeps the
packs that its source had, optimized or not, because a copy for each of a thousand forks costs more than it saves.
