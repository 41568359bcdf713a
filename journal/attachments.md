# Leaving large blobs in their uploads

## Problem

A busy repository wrote about 4 times the pushed bytes, because each of four size classes of pack merges copied every blob again, and read it first.
With `--realistic-sizes`, about 30% of the pushes hold 95% of the binary files' bytes (computed), and 98% of all bytes never reach the default branch.

**The limit** is the upload itself: 1.14 P with its trailer and thin bases. P is the mean push.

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
The others are one run each on a saturated machine, with R at 77-91 ms, so trust their bytes and not their times. No operation failed.

| | Before, `d01b56c5` | Attachments | On MinIO | From 16 KiB | Aim |
|---|--:|--:|--:|--:|--:|
| GB read | 18.7-19.4 | 12.4 | 11.8 | 11.9 | 15 |
| GB written | 13.8-14.1 | 6.8 | 5.9 | 5.9 | 7.5 |
| Server CPU per push, ms | 29 | 21.8 | 18.3 | 18.9 | 25 |
| Written in all, P | about 4 | 1.98 | 1.70 | 1.71 | 1.7 |
| ...by pushes | | 1.14 | 1.13 | 1.14 | |
| ...by pack merges of classes 0, 1, 2 and 3 | | 0.14, 0.11, 0.15, 0.14 | 0.13, 0.03, 0.14, 0.14 | 0.10, 0.08, 0.12, 0.11 | |
| ...by repacks, until the backlog begins | | 0.22 | 0.11 | 0.08 | |
| Read by pushes; fetches; pack merges, P | | 1.12; 1.17; 0.61 | 1.10; 1.17; 0.54 | 1.16; 1.18; 0.52 | |

The repacks are a fixed amount at the start, so a long run approaches 1.76 P. Of the rest, the largest part is the small objects, which each level of merges still copies.
A threshold of 16 KiB saves 0.13 P of that. It lost, because 54% of the pushes would stay as keys instead of 30% (computed), and ordinary source files would cost a dependent read.
The largest avoidable reads are now the bases of pushes.

## Checks

An exhaustive model of collection, with zero grace and a pause at any step, gained merges with pointers, the read of the lists as a step of its own, and a repair. Its 1.3 million states are safe.
It loses data without each of these: protecting attachments, listing those that a merge passes on, taking the lists from the state after the fence, keeping the range of a deleted owner,
requiring live inputs, and copying attachments in a repair.

Half of the simulation's seeds, and two in five layout schedules with stock git, attach blobs of any size. `TestAttachmentsSurviveRandomMaintenance` crosses attachments with forks, renames, deletions,
collection, purges, repairs, backups, both restores and `recover`; it passed 150 seeds.

## What failed

- **`recover` first reported the owner of a missing attachment as missing too.** Its last check, that each reported key is absent, then took the bucket for one that is in use. Random copies found that.
- **A client can push the content of a pointer as a blob.** The output would hold one git object twice, and the merge would fail for ever. Such a pointer's blob is copied.
- **The model passed without the rule that inputs are live,** until it required the attachments of every live pack, and not only the reachable objects.

## What remains

- A push that changes a large file sends a delta, and the upload gains the whole base. Merges still copy that base.
- Each level still copies the small objects, 0.14 P.
- A sweep's listing grows with the attachments, at 1/32 of their pages. `gc`, a purge, `verify`, `recover` and a backup list all of them, and the last three hold their keys in memory.
- In a fork, a damaged attachment of an inherited pack is dropped only once other packs have all that pack's reachable objects, as for a damaged block.
- An owner whose upload is young, and beyond the listing, passes no grace period to older attachments. That costs a running backup another attempt.
