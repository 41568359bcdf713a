# The rollback of a log went back to an old loss that a checkpoint covered

**Found by** an independent model test of the new rollback.

**Symptom.** With an old lost slot and a new one, `repair --force --discard` dropped 30 days of intact history, for a state whose packs had long been collected.

**Cause.** The plan replayed the log up to its first defect, and ignored checkpoints.

**Fix.** It starts from the newest checkpoint that the stored slots confirm, and marks the missing slots before it as lost. The offer says so if the result lacks a pack.

**Test.** `TestRollbackKeepsTheCheckpointAfterAnEarlierLoss`, `TestRollbackToAStateWithoutItsPacksSaysSo`.

**Cost.** None. A checkpoint is not used if the repository was created, deleted or renamed after the old loss.
