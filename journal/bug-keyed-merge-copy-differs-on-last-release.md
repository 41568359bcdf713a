# A keyed merge gets another answer from release 0.2.0 (open)

- **Found by:** the fourth tester of changes (a model).
- **Symptom:** In a mixed fleet, the copy of a merge that changed nothing gets `stale` after the branch has moved, or is merged if the
  releases disagree on a conflict.
- **Cause:** Since [such a merge needs no push](bug-merges-block-other-branches.md), its answer is only in a field that 0.2.0 ignores.
- **Partial fix:** An outcome that 0.2.0 has logged takes precedence on new instances; that has no test. The earlier fix stays, since this
  bug ends with the upgrade.
- **Test:** `TestCopyOfAnUnchangingMergeHasTheSameAnswerOnThePreviousRelease` removes that field in place of running 0.2.0, and is expected
  to fail.
