# `repair` applied a rejected rollback in place of an acknowledged push

**Found by.** The operator tester (a model).

**How it showed.** A rollback lost a race against a push, and their slots were lost. `repair` accepted the rollback, reported no ambiguity and exited
with 0.

**Cause.** Any push with the rollback's new value as its old value counted as evidence, even one that preceded the rollback.

**Fix.** An old value is now a reading of the ref at one slot. It confirms a push only if no other change, and no earlier value, can explain that
reading (`refHistory.listSources`). Above 16,384 refs an instance may upload a push without checking it, so there only accepted pushes and checkpoints
give readings.

**Test.** `TestRepairDoesNotTakeAFormerValueAsEvidenceOfARollback`.
