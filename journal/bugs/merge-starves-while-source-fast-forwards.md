# A merge never ended while its source was fast-forwarded to stored commits (partly open)

- **Found by:** an independent model test of the fix for [a rewritten source](merge-lands-advanced-and-rewritten-source.md), which caused it. No release had it.
- **Symptom:** A rebase of 4 s lost every attempt while its source moved twice a second to commits that another branch already had.
- **Cause:** The log follows only proven fast-forwards of a source. For an unprotected branch, validation searched only the pushed commits, so these updates counted as rewinds.
- **Fix:** While the repository has a reservation, which a merge makes after 2 s, validation also searches the stored history of such updates, for at most 100 per push.
  The attempts after that lose to no fast-forward. No stored field and no rule of the log changes.
- **Rejected:** Requiring only the source's existence after a few losses, which lands a withdrawn source again. Keeping the built pack, which shortens an attempt but still lets a busy source win.
  Searching in every push, which adds a walk of the history to each forced push.
- **Test:** `TestSourceThatIsFastForwardedOverStoredCommitsIsMerged`, `TestSourceThatIsReplacedByAStoredCommitDuringAReservationIsNotMerged`.
- **Cost:** During a reservation, a forced push or a fast-forward over stored commits reads history, as one to a protected branch does.
- **Open:** Any other update that keeps the merged commit still costs an attempt, without a bound: a forced update above that commit, a move of a tag, an unproven update from
  release 0.4.0, or one after the first 100 of a push. `TestSourceWhoseLaterCommitIsAmendedDuringEveryUploadIsMerged` is the expected failure. A merge that names the commit is not affected.
