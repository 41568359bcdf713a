# `delete_sources` deleted a branch whose work the target no longer had

- **Found by:** an independent model check of a record of requests under faults.
- **Symptom:** A paused call deleted its source after the merge had been rolled back. With no fault, concurrent merges of `a` into `b` and of `b` into `a`
  deleted both. No ref reached the commits.
- **Cause:** The deletion was a second push with preconditions only on the sources.
- **Fix:** It deletes a source only if the target still reaches its result, and holds an update of the target to its own value, so the log rejects it if the
  target has changed. It then plans again. A protected target needs no such update, since the push already depends on the settings. Events omit that update.
  After a lost race the deletion reserves the target, and merges wait for that reservation too.
- **Rejected:** Deleting in the merge's own push. A source that is up to date has no such push, and one moved source would reject a whole batch.
- **Test:** `TestSourceIsKeptAfterARollbackOfItsMerge`, `TestOppositeMergesKeepOneBranch`, `TestSourceIsDeletedIfTheTargetStillHasItsMerge`,
  `TestSlowDeletionFinishesBesideUpdatesOfItsTarget`, `TestEventOfASourceDeletionListsOnlyTheSource`.
- **Cost:** On a busy, unprotected target the deletion may need several attempts. Release 0.4.0 shows the extra update in its events.
