# A slow push was refused after deletions of unrelated refs

- **Found by** a tester of changes (a model), as a regression of [the check for early rollbacks](early-rollback-is-undone.md). No release has it.
- **Symptom.** A push recreated a branch that was deleted 10 s before. If 600 other refs were deleted during its upload of 4 s, it got "could undo a change".
- **Cause.** Those deletions evicted the branch's tombstone. The remaining upper bound of its last change was taken for the rollback, so the times of an unrelated slot were compared with the arrival.
- **Fix.** If a repetition exists and the bound is not after `DeltaHorizon`, the request index supplies the slot of the last change. `restore-ref` already did that.
- **Test.** `TestSlowPushWithoutTombstonesFailsOnlyForADeletionAfterItsArrival`.
- **Cost.** Only in that case: a search of at most the slots of the last 2 minutes, which the search for the repetition has usually loaded.
