# `recover` without modification times, and without deletions

## Problem

`recover` deleted what it could not keep, so it had to know whether a missing slot was lag or an old loss. It inferred that from modification times, from rclone's
metadata and from checkpoints. [Three pairs of histories](bugs/recover-rolls-back-old-gap.md) leave the same keys with the same times, so two known issues lost old pushes with exit code 0.
An independent model test then found a third loss, in 8 of 2,530 random copies: a renamed repository vanished, and nothing was printed.
The old name had released the packs of its pin, which `recover` took as proof that the new name had the repository. It proves that only of the original.

The seeded test missed that, because it required only that what remained was intact.

## Options

| Option | Result |
|---|---|
| Add the case of the released pin | It leaves both known issues, and every further wrong inference is again final |
| Ask for consent to every loss | Not built: a single lost pack, whose pushes are all printed, would need the flag that also gives up whole logs |
| Ask only if the slot before the gap is old | Not built: exit code 0 would still cover slots whose changes nobody can list |
| **Ask for every slot that the copy lacks, and save what is dropped** | Chosen |

Without `--discard-missing-logs`, a run drops a change only if it prints that change, and the times that slots state show it to be recent. No decision reads a modification time.
The evidence of a missing slot is any later key, now also the tail; an open upload of a user's change after an old last slot; an old pin whose holder could still be created; and a rename whose pin was released.

Before its first other write, a run copies to `lost/<run>/` the undone slots with their checkpoints, and each file that a dropped state protected and no kept state does.
The second part covers what collection would delete later: the packs of a released pin, of a deleted repository, and of an abandoned rename.
The report lists the refs that only such a checkpoint has.
The run comes first in the key, so that its prefix is a partial bucket, and a purge needs one listing.

A rename is now checked against the target's log, whatever the state of its pin. The release of that pin by `recover` records that a run has dealt with it, so a later run does not report it again.

An [earlier entry](bugs/recover-deletes-packs-of-missing-log.md) rejected such a prefix because it hides objects from purges. So a purge of every unreachable object deletes the lost keys of its own name,
and every purge searches the other lost packs, of all names, and fails while one holds an object. It does not delete those: they may be another tenant's only copy.

## The test

`TestRecoveryKeepsEverythingThatARandomCopyCanRestore` records every version of every repository through 18 random pushes, Git LFS uploads, renames, forks, deletions, restores, repacks, sweeps and idle months.
A copy lacks random keys or a whole part of one name. Each run is interrupted once, and sweeps may run between the run that reports and the one that discards. The test requires that:

- each repository has at least the newest version whose slots and files the copy has;
- each missing push of which the copy has a key is printed, and each file of a dropped version is still stored after collection;
- each gap is reported, and only a log that lacks a slot needs the flag.

Four mutations of the product each fail it: ignoring a released pin in 5 of its 105 seeds, not saving what collection would delete in 3, not printing uploads in 19, and not blocking the old name in 4.
It found four faults in the first version of this design. 2,500 seeds pass.

| Seeds | Fault |
|---|---|
| 590, 1208 | While the new name was reported, sweeps deleted the old name's packs from which the next run would have restored it. Only the packs of the frozen state were blocked, not those of the last complete one, nor those of a damaged name. |
| 822 | The same for packs that the next run would only have saved |
| 1385 | A second run reported a fork that the first had rolled back, because it had kept a Git LFS object for an unknown state |
| 2403 | A rollback of the old name brought its pin back, and a second run took the reported rename for a recent one |

## Review

A model-labelled review added promotions, repacks with holders, removals of Git LFS objects, deltas with their own deletions and `supersede_merges` to the histories, and required that nothing removed returns.
1,200 seeds showed no loss, nor did 60 copies of the fixture of 0.5.0 with further slots of version 4. Following the manual with rclone, git-lfs and MinIO, and reading, found four faults:

| Fault | Fix |
|---|---|
| A lost key was 31 bytes longer than the original. With a store prefix above 193 bytes, that of an upload could exceed S3's limit, and no run could succeed. | The lost key omits the manifest, which the content repeats |
| A Git LFS object whose registration was dropped from a kept repository was printed, but not saved | Each object of its prefix that no kept slot has registered is saved |
| An erasure succeeded while lost slots of a former name in another namespace had the tenant's refs and actors | It fails and names such a key |
| The manual's steps found nothing after a rename, and omitted Git LFS objects, which the push needs | They name former names, and add those objects |

It left two more, which tests then reproduced:

| Fault | Fix |
|---|---|
| A rollback undid a purge without a report. So did, with no slot dropped, a pruned pack that replaced a missing one. | The report lists each pruning, Git LFS removal, release of a pin and erasure in a dropped slot or an undecided upload, the last pruning that a substitute predates, and missing slots |
| An erasure succeeded while lost slots of a fork in another namespace had the copied refs | It reads the creations in all lost slots, follows them and the pins, and fails before it erases those pins |

`purge --deletion`, lost packs of SHA-256 repositories and backups showed no fault.

## Cost

- Most copies of a busy bucket now need the flag, also with their original times. It applies to the whole bucket.
- A run reads and writes each dropped byte once, and an interrupted run does so again. It stops before any change if the store cannot read such a key.
- Every purge lists `lost/`. An unrelated lost pack with an equal object, such as an empty file, fails a purge of every unreachable object until the operator deletes it.

## Limits

- A log whose missing end left no key looks whole.
- An erasure misses the lost keys of a fork if no kept slot has its pin and no slot its creation. Failing for every lost key of the bucket would close that, but would let any tenant's recovery block every erasure.
- The log does not distinguish a purge from a sweep, so the report lists the undone prunings of both.
- A damaged name whose state is readable, through a checkpoint or despite a missing file, is still collected. Its earlier states then lose their packs, as in the original.
- If the copy lacks the restore of a deleted repository and one of its keys, the report names that repository, but not its pushes.

## Lost keys of unknown origin

An erasure found the dropped forks of a name by their creations and pins, so it missed a fork that lacked both. Any missing slot may have been such a creation.
It now also fails for each name with a lost slot, checkpoint or upload that no unbroken sequence of slots connects to the start of its log. A slot of the live log counts only if the store dates it before the lost key, since the name may have been used again.
That can name an unrelated repository, whose operator then empties that part of `lost/` earlier. Failing for every lost key would be simpler, and would also name those that are provably unrelated.
