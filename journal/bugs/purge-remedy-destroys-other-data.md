# The command that a purge printed destroyed unrelated data

**Found by** an independent model test of maintenance.

**Symptom.** For a deleted fork, `purge --object` printed `gc NAME --grace 0s --retention 0s`. The name had been reused, so that destroyed every former ref value of an unrelated repository.
`--all-unreachable` printed the same command for every holder.

**Cause.** No command removed less than everything unreachable of a name, unless the operator had the IDs.

**Fix.** `purge --deletion SLOT` releases one deleted repository, and `--objects-of NAME` takes the IDs from the record of an unfinished purge. The summary prints only those and `--object`.

**Rejected.** Printing every ID as `--object`: a purge can have millions.

**Test.** `TestRemedyForAHolderDestroysNothingElse`.

**Cost.** Two flags. The JSON of a holder gains `deletion_slots`.

**Bugs of the first fix**, found by a model test of the change. `--deletion` accepted any slot, and searched no fork: `TestPurgeOfOneDeletionChangesNothingElse`, `TestPurgeOfOneDeletionReportsItsForks`.
`--objects-of` removed nothing if a ref of the holder reached one object, such as an empty file. It now removes the others: `TestRemedyRemovesTheObjectsThatTheRefsOfAHolderDoNotReach`.
With `--deletion`, it still pruned a later repository of the name that shared a file. The objects now only select what is searched for: `TestRemedyForADeletedHolderDoesNotPruneALaterRepository`.
