# Deleting packs and pruning objects

## Problem

Deletion must be safe with zero grace and any pause, and one `gc` must be able to purge a secret. The rules came from a
model check. What remained was to find garbage cheaply, and to cover what the model leaves out: forks, renames, batched
slots and readers.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| When was a pack retired? | Read the slots of the last grace period backward, and only if an expired pack is a candidate | A list in the state: 4 million entries at 1,200 pushes/s, in every checkpoint. The state of an hour ago: its checkpoint is gone. |
| Is pruning due? | Two slot numbers in the state, and one GET for the time of the first unpruned discard | Scanning 14 days of slots in every visit |
| What does pruning rewrite? | Only packs that hold an unreachable object | All packs: a deleted branch would rewrite the whole repository |
| How often? | A quarter of the retention period after the first value expires | At once: constant forced pushes would prune in every sweep |
| Which pins are checked for a crashed fork? | Those whose announcement is being deleted | All: 1,000 syncs in each visit of a template with 1,000 forks |
| When does a fork drop inherited packs? | When it reaches nothing in them, or is their only user, as after a rename | Pack by pack: one pin covers them all, so nothing would be freed |

The rejected options were ruled out by arithmetic and not built.

A backward scan stops after 8 consecutive old slots and not after one, since one writer's clock may be hours behind.

## Measured

The branches and tags of redis (94,856 objects, 134 MiB), with 30-80 ms per store request, on a busy 32-core machine,
one run each:

| Step | Time |
|---|---:|
| From the import's slot to the slot of its background repack | 6 s |
| `gc --grace 0s --retention 0s`, dropping 3 objects from the only pack | 8.5 s, 13.8 s of CPU |
| `verify` | 3.5 s, 6.7 s of CPU |

## Can the tests fail?

The interleaving tests stop one actor before each of its store requests in turn, run another to its end, and then
verify the bucket. We broke 17 rules in a copy of the code, one at a time. The first suite caught 12. The other five:

| Broken rule | Why it survived | Now caught by |
|---|---|---|
| Check liveness again after the fence | No upload was committed between the plan and the fence | `TestUploadIsCommittedWhileCollectorIsPaused` |
| Base in the name | Uploads have a nonce; only compaction repeats its bytes | `TestCollectorPausedWhileSameContentIsCompactedAgain` |
| No condemned input | It needs two actors paused at once | `TestMergeOfCondemnedPackIsSuperseded` |
| Marker before an output under `packs/` | Another marker always happened to exist | `TestSweepsFindOutputOfCrashedCommand` |
| Skip known packs as rescue roots only in the same pruning | The guard was nearly unreachable | Removed: see below |

Reading the last one showed a real defect. The guard compared slot numbers, but one slot can hold a `condemn` that
condemns nothing and then another instance's `condemn`. The first pruner would have retired the second one's packs with
its own list of packs to skip. It now retires only what its own operation condemned.

## Known limits

- A pinned upload stays under `uploads/`, and a fork keeps the packs that were live when it was made. A fork made in the
  seconds before an import is repacked never gets bitmaps for it.
- A compactor that is paused past its marker's time, then stores its output and crashes, leaves that output until the
  repository's next operation.
- Pruning refuses to rewrite more objects than the memory limit allows, with an error that names the limit.
