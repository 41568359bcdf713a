# `repair` refused a log whose lost slot held a fence

**Found by.** The operator tester (a model).

**How it showed.** The store lost the slot of a collection's fence and the next one. `repair --force` exited with 5, although no upload was lost.

**Cause.** Collection deletes the announcement of its fence at once, and a later checkpoint counted one more operation than the uploads explained.

**Fix.** The search may add a fence to a lost slot, with the floor of the next checkpoint. Unless a checkpoint confirms the result, that slot is
ambiguous, since the missing operation may have been another.

**Test.** `TestRepairReplacesAFenceWhoseAnnouncementWasCollected`.

**Notes.** Keeping the announcement for a grace period was not chosen: it costs each repository another visit, and does not help existing buckets. The
first fix left out `unpin`, whose announcement goes in the same way. The search now adds one for the pins that a later checkpoint lacks
(`TestRepairReplacesUnpinsWhoseAnnouncementsWereCollected`). A lost repack output was no bug: `TestRepairOmitsARepackWhoseOutputIsLost`.
