# Leaving large blobs in their uploads

## Problem

A busy repository wrote about 4 times the pushed bytes, because each of four size classes of pack merges copied every blob again, and read it first.
With `--realistic-sizes`, about 30% of the pushes hold 95% of the binary files' bytes (computed), and 98% of all bytes never reach the default branch.

**The limit** is the upload itself: 1.1 P with its trailer and thin bases. P is the mean push.

## Design

A pack merge writes a pointer in place of a large blob, and the upload stays as an *attachment* of its output. [The manual](../docs/compaction.md#attachments) has the rules.

| Part | Choice | Instead of |
|---|---|---|
| Where the attachments are listed | The owner's trailer. Its summary has their count, bytes and range of bases. | The state: 26 million keys a day at the fleet target (computed) |
| When | While the unoptimized packs reach 32 MiB, at which a repack starts | Always. A quiet repository would pay a dependent read, and save writes that cost it nothing. |
| Planning | Size classes and segment limits count the attached entries, so the groups are as before | Classes by stored size. That would save one level, 0.12 P (computed), but a group's end relies on the size of the next pack of its class. Not built. |
| Copies by `repair` and `restore --as` | Verbatim, with every attachment. The key of the owner's copy determines theirs. | Inlining the blobs, which changes the pack's hash and summary, and needs a repack inside both commands. Or a list of new keys in the log, which grows with the attachments. |
| A blob that two inputs have | A stored copy wins. Of several pointers, the first readable one is copied. | Keeping the first pointer, which can drop the only intact copy: pushing again would no longer heal. |
| Delta bases | Are copied | Pointers as bases. The output's verification rebuilds each delta, so it would read them anyway. |
| An unreadable list | Collection keeps the owner's whole range of bases | Failing the collection. A concurrent collection deletes replaced owners all the time, and a damaged pack would block a purge. |
| Grace period of a released attachment | Collection reads the summary of each recently retired pack that it has listed, if large garbage is older than that | A field in each operation that removes packs, or a past state, whose checkpoint may be gone |
| Old attachments in a listing | Dropped page by page. After a page of only attachments, a sweep samples pages at random distances. | A stored cursor. Each pruning of the oldest packs would lower it to the start, and it misses late uploads. |

A listing of 64,000 attachments took 6 requests at best instead of 64. A late upload among them was found in pass 32, the expected number.

## Gain

`sustained --seed 1 --instances 40 --agents 1500 --rates 200 --duration 90s --realistic-sizes --fetch-pushes`. The first column is from [three quiet runs](time-table.md#other-workloads).
The next two are one run each of `317ebdae` on 32 idle cores, with R at 57 ms, and include other changes since then. No operation failed.

| | Before, `d01b56c5` | Attachments | On MinIO | Aim |
|---|--:|--:|--:|--:|
| GB read | 18.7-19.4 | 10.9 | 11.7 | 15 |
| GB written | 13.8-14.1 | 6.5 | **7.53** | 7.5 |
| Server CPU per push, ms | 28.9-29.3 | **28.7** | **26.0** | 25 |
| Push p50; p99, ms | 318-326; 523-557 | 318; 509 | 364; 586 | |
| Written in all, P | about 4 | **1.89** | **2.18** | 1.7 |
| ...by pushes; by the log | | 1.09; 0.12 | 1.09; 0.11 | |
| ...by pack merges of classes 0, 1, 2 and 3 | | 0.13, 0.14, 0.15, 0.14 | 0.13, 0.13, 0.15, 0.13 | |
| ...by repacks, until the backlog begins | | 0.12 | 0.44 | |
| Read by pushes; fetches; pack merges, P | | 0.75; 1.19; 0.65 | 0.81; 1.17; 0.62 | |

**The CPU time did not fall,** and was not profiled. The log makes 30 of the 36 reads per push, and the time is lower where it makes fewer.
Runs on a saturated machine (R = 77-91 ms) had shown 18-22 ms, with 12-22 reads of the log, which misled us at first. They wrote 6.8 GB, and 5.9 GB on MinIO.

Repacks run until the backlog begins, which varies from run to run. Without them, the writes are 1.74-1.77 P. The largest avoidable part is the small objects, which each level of merges still copies.
In one saturated run each, a threshold of 16 KiB lowered the merges' writes from 0.54 to 0.41 P. It lost, because 54% of the pushes would stay as keys instead of 30% (computed),
and ordinary source files would cost a dependent read.

## Checks

An [exhaustive model](attachments-model.py) of collection, with zero grace and a pause at any step, gained merges with pointers, the read of the lists as a step of its own, and a repair. Its 1.3 million states are safe.
It loses data without each of these: protecting attachments, listing those that a merge passes on, taking the lists from the state after the fence, keeping the range of a deleted owner,
requiring live inputs, and copying attachments in a repair.

Half of the simulation's seeds, and two in five layout schedules with stock git, attach blobs of any size. `TestAttachmentsSurviveRandomMaintenance` crosses attachments with forks, renames, deletions,
collection, purges, repairs, backups, both restores and `recover`; it passed 150 seeds.

**Under load,** the short branches of [partial pruning](partial-pruning.md#results) ran for 10 minutes on `f8553ddb`, on a machine that was 98% busy: 47,927 pushes, and no failed operation.
The stored bytes stayed between 3.2 and 3.6 GiB from the third minute on. Collection sent 0.74 reads per push and read 0.02 P. The run ended with about 2,900 attachments, too few to exercise the sampling of pages.
On that bucket, `verify` passed, and release 0.5.0 deleted nothing in `gc`, `purge`, `repair`, `recover` or a sweep. A renamed fork stayed intact after its source was deleted and purged, and its own purge then left no pack.

## What failed

- **`recover` first reported the owner of a missing attachment as missing too.** Its last check, that each reported key is absent, then took the bucket for one that is in use. Random copies found that.
- **A client can push the content of a pointer as a blob.** The output would hold one git object twice, and the merge would fail for ever. Such a pointer's blob is copied.
- **The model passed without the rule that inputs are live,** until it required the attachments of every live pack, and not only the reachable objects.
- **A purge reported success while an attachment still held the object.** It took a missing pack for one without objects, but collection keeps the range of a missing owner that is pinned.
  The purge now searches that range, and reports the holder of the pin. Deleting the range instead would destroy the only copy of a fork's other blobs.

## What remains

- A push that changes a large file sends a delta, and the upload gains the whole base. Merges still copy that base.
- Each level still copies the small objects, 0.14 P.
- A sweep's listing grows with the attachments, at 1/32 of their pages. `gc`, a purge, `verify`, `recover` and a backup list all of them, and the last three hold their keys in memory.
  An upload's key had 423 bytes on average in the run above, and the manifest of a backup cannot exceed 4 GiB.
- In a fork, a damaged attachment of an inherited pack is dropped only once other packs have all that pack's reachable objects, as for a damaged block.
- An owner whose upload is young, and beyond the listing, passes no grace period to older attachments. That costs a running backup another attempt.
- `repair` does not count an absent attachment as evidence against its owner, since a merge that was accepted can lose one too. If no digest proves a lost slot, it can therefore choose an abandoned merge.
  It then changes nothing, and names that upload. After the operator has deleted it, the repair succeeds.
