# Taking old packs out of the checkpoint

## Problem

At 1,000 pushes a second, 14 days of retention leave 76,000 to 227,000 live packs, depending on where their merges end. Each was in every checkpoint and in the memory of every instance,
and each slot cost an instance time for all of them. A lookup also read every [routing run](routing-index.md), of which there are then 30 or more.

## Design

`seal` groups up to 512 packs that are consecutive in one run into a *cohort*. [The manual](../docs/compaction.md#cohorts) has the rules.

| Part | Choice | Instead of |
|---|---|---|
| The list of members | The `seal` operation in its slot, which is never deleted, and [a redundant copy](#review) | Only a file of its own, as first designed. Collection, backups, both restores, `repair`, `recover`, purges and erasures would each have needed a rule for it. |
| The entry in the state | A placeholder among the live packs, with the history and the route of the first member | A separate field. Pins, deletions, restores and merges of runs treat a placeholder as a pack. Code that forgets it fails to open it, where it would have silently missed 512 packs. |
| Who sees what | Applying a `seal` only marks the members. The reader of a served log collapses them; maintenance and views expand them again. | Removing them in the state machine. Backups, `repair` and `recover` replay from the first slot, and so stay complete without a change. |
| Inputs of an operation | The job submits `unseal` first. Its packs are not sealed in the next 1,024 slots. | A bitmap of removed members. A partly pruned cohort is simply sealed again. |
| An outdated `seal` | Is accepted without an effect | A rejection. A repair does not restore routing runs, and would then contradict the verdict. |
| Forks and renames | Inherit the members | Inheriting placeholders, which would tie them to slots that a repair of the source may supersede |
| Size | 512 packs, about 130 KB to read. The newest 768, which are 1-3 hours, stay unsealed. | |

A view treats a placeholder as a pack without locations: a route into it restarts the operation on a list with its members.

## Gains

`BenchmarkSlotAfterDaysAtTheTarget` builds the state with the real planners, from packs and runs whose keys and summaries have their usual lengths. It has no refs and no segments.
The time is that of applying one push and ordering the packs for a request: one run on a loaded machine.

| Packs | Days | Checkpoint before; after, MB | Entries before; after | Time per slot before; after, ms | Allocated per slot before; after, KB |
|---:|---:|---:|---:|---:|---:|
| 5,500 a day | 1 | 1.4; 0.32 | 5,376; 777 | 0.48; 0.11 | 224; 38 |
| | 14 | 20.7; **0.54** | 76,928; 1,300 | 4.6; 0.13 | 2,992; 97 |
| 16,250 a day | 1 | 4.3; 0.32 | 16,128; 798 | 1.3; 0.09 | 721; 40 |
| | 14 | 60.7; **0.59** | 227,456; 1,594 | 18.8; 0.25 | 9,598; 98 |

A sealed checkpoint is the largest of its period, and its entries are those at the end. It still grows by 17-20 KB a day, mostly for the files of the runs.

### A cold fetch of an hour-old branch

[The full-size test](cohorts-full-size.patch) of the routing index gained 24 older runs. The branch has six commits in two packs. Cells are reads and round trips, over three bases.

| Change, cumulative | No unknown have | 256 unknown haves |
|---|---|---|
| Before, without the older runs | 27-34; 6 | 28-34; 7-8 |
| Before | 99-130; 6 | 100-130; 7-8 |
| Search the runs of the newest 134 million objects first | 30-81; 6-7 | 31-82; 7-8 |
| Search for a parent from the run of its child on, and speculate only in the nearest runs | 30-38; 6 | 26-28; 7-8 |
| Read the block after an entry, where the rest of its push is | **28-36; 5** | **24-26; 6-7** |

**Each column meets only one half of the aim of 30 reads in 5 round trips.** Without unknown haves, the want and the have each cost a block in seven runs, and each run its checksums.
With them, each pack of the branch and of its base costs two dependent reads, a route and a row. Removing those needs the parents in the routing index.
The fixture is favorable: its commits are adjacent, and its blobs are small. An older or absent commit now takes one more round trip, for the same reads.

### `verify --quick`

It now spools a hash and a size for each required and listed file, and compares them in partitions. With partitions of twice today's size, that join peaked at 212 MiB for 2 million files and at 409 MiB for 20 million.

## Checks

[The model of collection](cohorts-model.py) gained seals and unseals. Its 858,519 states are safe. It loses data if collection does not expand the cohorts, if it takes them from a state before its fence,
or if the log accepts a `condemn` with a sealed input: that pack stays, and nothing rescues what it refers to.

`TestBothFormsOfCohortsEqualAStateWithoutSeals` applies random operations to a collapsed state, an expanded one and one that skips every seal. `TestSealedPacksSurviveRandomMaintenance` crosses cohorts with forks, renames, deletions,
collection, purges, repairs, backups, both restores and `recover`, and passed 150 seeds. So did 750 seeds of the simulation, with 65 seals, and 12 layout schedules with stock git.

With three real instances, the default cohorts, segments of 2,000 objects and 200 s of retention, `mixed` made 42,011 pushes and 411 fetches of old branches in 7 minutes, without a failure.
One cohort was sealed, and dissolved by a pruning. Pruning took 4-9 of these tiny packs per batch, so the live packs did not level off.

## What failed

- **An `unseal` first dissolved every cohort with its digest.** A restored cohort can also be pinned as it was before the deletion, and its members then got the wrong slot in a collapsed state. Only some of 120 crossed seeds showed it.
- **A restore without one bundle of slots wrote a collapsed checkpoint,** whose cohorts could be in that bundle. It now dissolves them.
- **Loading old packs lazily in the checkpoint,** like the blocks of the refs, was rejected on paper. Each of 150 loops over the live packs would have needed a context and an error.

## Review

A second reading followed every use of `State.Packs` and `State.Retained` back to the source of its state.

| Fault | Change |
|---|---|
| A checkpoint no longer survived the loss of old slots | Each list has a copy under `cohorts/` |
| A purge by a former name took the collapsed state of the new name, and failed on its placeholders. The second search for Git LFS pointers also took a collapsed state, although no test made it fail. | `SyncedRepository.LocateRepository` expands every state that it returns, and the search expands its own |
| `Run.GetState` returned placeholders after a read error, and relied on each later step to fail | `LoadState` returns the error, and `GetCollapsedState` does no I/O. `ListLiveAndPinnedPacks` panics on a placeholder. |
| `ClassifyReadError` took a placeholder for a replaced pack, and so reported damage as a superseded step | It expands the packs |
| Any `unseal` stopped all sealing for 1,024 slots. With one pack a slot, a steady pruning unseals every 512, so nothing was sealed. | The delay is per pack: `Pack.UnsealedSlot` |
| A delayed `unseal` dissolved a later cohort of the same packs. After a lost run, a collapsed state then got the old routes. | It ignores a cohort that is newer than its validation |

One suspicion was wrong. A `seal_retained` that is delayed across a deletion and a restore would lose packs in the next merge of cohorts, but the log already rejects every operation from before a deletion.
`TestRetainedCohortsAndNarrowedPinsProtectEveryPackOfAStateWithoutSeals` has that step, and passed 300 seeds.

| Location of the copy | Result |
|---|---|
| A second slot | Needs no new key, but is lost with the first whenever a range of slots is |
| Beside the checkpoints | 450 keys would push the newest slot out of the first page of the log's listing |
| Under `derived/` | Is deleted after the grace period |
| **Under `cohorts/`, named by slot and digest** | One GET and one PUT per seal, and one LIST per collection of a repository that has had a seal or a reset |

The slot stays the authority, so backups, `recover` and the rules of deletion ignore the copy. The sealer stores it after the commit. Collection stores a missing one before it deletes the upload
of the `seal`, which has the list too, and a restore stores them before its checkpoint. Deleting a copy needs no fence, because a cohort that has left the state never returns under the same slot.

## What remains

- **Segments are not sealed.** They follow the size of the default branch, not the retention period. The target adds about 700 a day, or 0.2 MB (computed), so its whole checkpoint passes 1 MB on the third day.
  They would need runs of their own: a run lasts as long as its last live pack.
- A fork, a rename and `restore --as` list every pack, and seal none of those.
- Collection and pruning expand every cohort: 150-450 reads and 20-60 MB per run (computed). A backup, `repair` and `recover` apply each slot to all packs.
- `recover` and the backup commands still hold every attachment key. The first keeps a listing and the verdict of every upload, and a backup has one manifest per repository, so both need a redesign.
- If both a slot with a `seal` and the copy of its list are lost, its packs are unreadable until `repair`, which then needs every earlier slot.
- A lost run, a restore and a reset dissolve their cohorts. The checkpoint is large until the next load has covered and sealed them.
