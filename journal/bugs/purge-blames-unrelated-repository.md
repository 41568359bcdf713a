# A purge named an unrelated repository as a holder

**Found by** an independent test of the changes to `purge --deletion`.

**Symptom.** A repository with a fork was deleted, and its name reused. Both repositories had an empty file. `purge --deletion SLOT` exited with 4 until the operator ran
the printed command, which destroyed a restorable branch of the later repository or, if that was deleted, all of it.

**Cause.** The fork network consists of names, and the search counted every pack of each name. `--all-unreachable` and `--objects-of` had the same mistake.

**Fix.** A pack counts only if its repository has the same root as a purged one: the earliest repository from which it descends by forks and renames. A root that an erasure or repair
has made unknown counts as related. `--object` still reports every repository that stores the stated object.
The IDs that an unrelated repository stores stay in the records, and the purge of one deletion keeps the unfinished record of another.

**Rejected.** Ignoring only the other repositories of the purged name: the name of a fork can be reused too.

**Test.** `TestPurgeOfOneDeletionIgnoresUnrelatedRepositories`, `TestPurgeOfAnotherDeletionKeepsTheRecordOfAnUnfinishedPurge`.
`TestRemedyForADeletedHolderDoesNotPruneALaterRepository` expected the unrelated repository as a holder, and now expects its absence.

**Cost.** A search reads the ancestry of each repository that stores a purged object. Without `--object`, a copy that was pushed to a new repository under a reused name is not reported, like one under any other name.
