# A recreated rename target was not recognized

**Found by** the second tester of changes (a model).

**Symptom.** After [the recovery after a backup](backup-overlaps-rename-undetected.md), the old URL answered 404, and a read
of it undid the target's later deletion.

**Cause.** A rename's creation is searched after its `TargetSlot`. The target's restored log was shorter than that, so the new
creation came before it.

**Fix.** The recovery writes fences up to that slot first. `repo show`, which is read-only, no longer attempts the recovery, and
reports `frozen`.

**Test.** `TestRecreatedTargetIsRecognizedIfItsLogLostEarlierSlotsToo`.

**Cost.** One slot for each earlier slot that the backup lacks.
