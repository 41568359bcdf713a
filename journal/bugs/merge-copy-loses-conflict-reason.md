# The copy of a keyed merge lost the paths and the reason of its conflict

**Found by** an independent model test of the core.

**Symptom.** A keyed merge was a `conflict` for a missing Git LFS object. After the upload of that object, its copy got `conflict` with no paths and no reason. So did a conflict for `--max-blob-size` once the repository stored that blob.

**Cause.** The log holds only the status. Each answer merges again to find the paths, and applied the limits in the current state, in which the source was no conflict any more.

**Fix.** If that merge is clean, the limits are applied in the state on which the source was decided. If a repair has lost that state, or its packs are gone, and no limit applies now, the reason says that the paths are unknown.

**Rejected.** Storing the paths in the slot, which would keep file names beyond a purge.

**Test.** `TestCopyOfAMergeKeepsItsConflictAfterTheUploadOfLargeObjects` and `TestCopyOfAMergeKeepsItsConflictAfterTheOversizedBlobIsStored`.

**Cost.** An answer with a conflict for a limit or a missing Git LFS object loads one earlier state if slots follow it and [a checkpoint near it remains](merge-answer-replays-whole-log.md), and saves a sync. Other conflicts cost nothing more.
