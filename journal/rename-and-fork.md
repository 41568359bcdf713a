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
that share the deletion's slot, and replays the log if no earlier checkpoint remains. That was not timed on a long log.
