# Preconditions on every operation

## The problem

Any instance may decide an upload, up to five minutes after its author died, and a paused author resumes at any time. Version 1
compared only values, and values recur. Pausing or killing one step showed five faults under default flags:

| Fault | What had recurred |
|---|---|
| An abandoned deletion deleted the next repository with the name | "a repository exists" |
| An abandoned copy of a push undid a rollback | the ref's old value |
| A paused rename created its target again, with old refs | "the target is free" |
| A paused repack replaced packs that the repository had inherited from itself, and pruning then broke closure | "the inputs are live" |
| Protocol v2 advertised the object format of a former repository | a cached state |

Neither the simulation nor the chaos run had found them. The simulation's model accepted whatever matched the values. The chaos
run dropped a repository after its first lost reply, and never reused a name.

## The decision

An operation names one slot, its *observed slot*. `checkPreconditions` rejects it if something that it relies on changed later.

| Option | Bytes per push | Why not |
|---|---:|---|
| A repository ID, and the last slot of each ref | 2 + 2 per ref | The author needs the newest state. A cold instance validates on an old checkpoint, and knows only the head's number. |
| Reuse `validated_at` | 0 | Validating again raises it, so a paused author would renew its preconditions. |
| **One slot, omitted if it equals `validated_at`** | 0 to 3 | |

## Which slot

A fresh one costs a round trip before the upload: 4 R instead of 3 R for a quiet push. An older one can only reject more, but
would refuse a client that creates, deletes and creates a branch through two instances. So a push is uploaded with the head that
the instance knows. The probe beside the upload finds the first fresh head, and a push that an earlier change rejected is
submitted again with that.

Our first design synced only after such a rejection. That repeats the fault: an author that is paused after its upload gets its
first fresh state after the rollback. A follower of paced slots has the same gap, because it never reads a 404. So the observed
slot stops at the first fresh head, or 16 R after the first upload. A later change without a fresh head gives an error and no
`ng`, since the change might have preceded the request. The timeout chooses between applying a request whose client still waits and
applying nothing. Four of the first 200 simulation seeds had that error.

Load alone could cause it too: nothing reads the log while an upload is queued or, on a paced log, while a large one is sent. So a request whose
observed slot has not moved after 8 R starts a sync. Doing that for every request without a fresh head would add reads to sustained load.

A request that is delayed before any instance has read the log for it looks like a new one. Only an [idempotency key](idempotency-keys.md) helps there.

## What the state has forgotten

The state keeps 512 ref deletions, and one slot for all settings. Treating the rest as a conflict would refuse unrelated pushes
whenever somebody deletes 600 branches. Keeping every deletion grows checkpoints without a bound. Instead the verdict is
`unverified`: the author reads the slots after its observed one and, if none conflicts, submits again with a later one. An abandoned
upload has no author, so it ends there. A new branch is delayed for as long as more than 512 refs are deleted during each attempt:
a test with five such deletions takes six uploads. A limit on attempts would turn that delay into a refusal, so there is none.

## Renames

The paused call was not the only cause. A new call that resumed the rename also saw "frozen, and the target is free". So the
freeze now stores the target's slot, and every creation for that rename observes it. The first creation in the target's log after that
slot decides: the rename's own leads to the redirect, and any other to the cancellation.

## Fetches after a name is reused

A fetch uses a state up to 10 s old. A token for a name's new repository thus got the former one's commit from a warm instance, given its ID.

| Option | Why not |
|---|---|
| Always sync | A round trip and a store request for every warm fetch |
| Use the cached state only for its advertised tips | The former tips reach everything. |
| **Use it only if it was current while the token existed** | The token could have read that state anyway. |

`iat` has whole seconds and is optional, so the token counts from the end of that second or from the instance's first verification, whichever is earlier.
A clone whose listing reached the same instance pays nothing. On another instance whose state is younger than 10 s but older than the token, it pays one probe.

## Version 1

The released decoder ignores unknown fields, so without a new version it would have decided new manifests unchecked. It already
tells an unknown version from damage, skips such uploads and deletes no such checkpoint. The new metadata fields are derived from
the old ones after each old slot and each old checkpoint, so both give the same state. An old manifest that a new instance decides gets
preconditions at its `validated_at`. That rejects old merges, which name no slot, and costs only their work.

## The default branch

Ignoring ref-limited pushes was not enough: the next unrestricted push chose the first branch by name, which was `agent-7/work` and not
`trunk`. Now only `main`, `master` and the branches of that push count.

## Detection

The simulation's clients now repeat a request that may be pending, and then undo it. Its model notes when each request first wrote, and
reads no observed slot. With one fix removed at a time, these were the first failing seeds:

| Removed | Seed |
|---|---:|
| Fresh state for the capabilities | 5 |
| The fixed observed slot of a paused push | 6 |
| The preconditions of a deletion; of settings; of a rename | 10; 15; 76 |
| Those of a ref update; of a ref creation | 55; 63 |
| The target's slot in a freeze | 1,261 |
| The preconditions of a merge | 1,282 |

The chaos run was much weaker at first. Going on after lost replies and reusing names found nothing in 60 s, and neither did abandoning changes at a
random time, which seldom falls between the upload and the slot. So the fault proxy held back the upload's reply. One run of 150 s for each
mutation (4 instances, 12 clients) then found the unchecked deletion, but not the unchecked push or rename.

Later the simulation missed the unchecked merge in 2,000 seeds, because it needs one pause across two renames. One of its operations now runs both
renames before a collection stores its pack, and seed 16 fails.

The chaos run now stalls one instance's writes to one repository's names, before or after any write of a change or of the repack that follows it. The client
repeats the change elsewhere, often undoes it, and then lets the stalled work resume. Each addition was needed for one fault:

| Addition | Found |
|---|---|
| The stall, with 300 KiB pushes, and a check of the logs afterwards | The merge. No client sees it: the damage also needs a fork and a pruning. |
| A stall on most changes, also before the first write; going on once a rename's target exists, and repeating the rename later | The deletion and the rename |
| SHA-256 repositories under reused names, with the capabilities read from four instances before any other request. One instance found nothing. | The object format |
| Settings in the model | The settings |
| Resuming a stalled push. While each was canceled, four runs found nothing, presumably because the next push to the ref was decided first. | The push |

A push may resume only after its instance has read a fresh state, or it could rightly apply to a later one. The last column counts the failed runs of
`chaos --instances 4 --store-latency 2ms-10ms` since the addition that finds the fault, with 24 clients for 60 to 75 s or 48 for 120 s, on an overloaded machine.
Unmodified code passed all 8 runs, which span these additions.

| Fault | Directed test | Simulation | Chaos run |
|---|---|---|---|
| Unchecked deletion | yes | yes | 2 of 2 |
| Unchecked push | yes | yes | 3 of 3 |
| Rename that creates its target again | yes | yes | 3 of 3 |
| Unchecked start of a rename | yes | yes | 2 of 2, in 90 s |
| Unchecked settings | yes | yes | 3 of 3 |
| Unchecked merge | yes | yes | 6 of 6 with 24 clients; 0 of 5 with 48, for an unknown reason |
| Object format of a cached state | yes | yes | 2 of 2 |
| Rejected copy that finishes a rename | yes | yes | sends no idempotency keys |
| Rename canceled on an old state of its target | yes | missed | not tried |
| Former repository served to a new token | yes | has no tokens | has one token |

Three failures were excused without a cause. "Changed while the request was delayed" now needs a conflicting change that the instance had not cached.
A `superseded` protection needs a concurrent opposite one. An incomplete purge needs `--retention 0s` and exit code 4, but the forks that it names are not checked.
