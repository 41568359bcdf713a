# A keyed merge got another answer from release 0.2.0

- **Found by:** the fourth tester of changes (a model).
- **Symptom:** In a mixed fleet, the copy of a merge that changed nothing got `stale` after the branch had moved, or was merged if the
  releases disagreed on a conflict.
- **Cause:** Since [such a merge needs no push](merges-block-other-branches.md), its answer is only in a field that 0.2.0 ignores.
- **Fix:** The stored first copy wraps the real one. Release 0.2.0 sees only a source that never exists, so it answers 504 and applies
  nothing, and a retry on a newer instance gets the first answer. It can give that answer itself only from the log, which is the push that blocked other branches.
- **Wrong guess:** That requiring an unchanged ref was enough. It made the false `stale`.
- **Test:** `TestPreviousReleaseDoesNotDecideAnUnchangingMergeAgain`.
- **Still open:** That 504, until the upgrade is complete. The test's last step expects it as a failure.
  0.2.0 takes an outcome only from an accepted push that names the ref (`refHistory.addRecord`). If that does not move the ref, it sets `EmptyMergeSlot`,
  so no record gives the answer without rejecting the merges into other branches.

**Since 0.4.0** no fleet mixes releases.
