# A merge never ended while its source was fast-forwarded to stored commits

- **Found by:** an independent model test of the fix for [a rewritten source](merge-lands-advanced-and-rewritten-source.md), which caused it. No release had it.
- **Symptom:** A rebase of 4 s lost every attempt while its source moved twice a second to commits that another branch already had.
- **Cause:** The log follows only proven fast-forwards of a source. For an unprotected branch, validation searched only the pushed commits, so these updates counted as rewinds.
- **Fix:** While the repository has a reservation, which a merge makes after 2 s, validation also searches the stored history of such updates, for at most 100 per push.
  The attempts after that lose to no fast-forward. No stored field and no rule of the log changes.
- **Rejected:** Requiring only the source's existence after a few losses, which lands a withdrawn source again. Keeping the built pack, which shortens an attempt but still lets a busy source win.
  Searching in every push, which adds a walk of the history to each forced push.
- **Second fix:** Any other update that kept the merged commit still cost an attempt: a forced update above that commit, a move of a tag, an unproven update from release 0.4.0, or one after the
  first 100 of a push. From its second loss to a source, a call now reserves each source that has defeated an attempt. Each such source costs the attempts that begin within about 2 s.
- **Wrong guess:** That opposite merges would then wait on each other. A call waits only for the reservations that precede its own first one, so there is no cycle.
- **Limit:** A repository keeps 64 reservations. More than 63 sources that all get such updates during every attempt would displace each other's.
- **Test:** `TestSourceThatIsFastForwardedOverStoredCommitsIsMerged`, `TestSourceThatIsReplacedByAStoredCommitDuringAReservationIsNotMerged`, `TestSourceWhoseLaterCommitIsAmendedDuringEveryUploadIsMerged`.
- **Cost:** During a reservation, a forced push or a fast-forward over stored commits reads history, as one to a protected branch does. A write to a reserved source waits until the call ends,
  also one that would have withdrawn it. Each reserved source adds an operation every 4 s.
