# The write that detected a repair was decided on the old state

**Found by** a tester of the fixes (a model).

**How it showed.** After a repair without a restart, an API commit to a branch that the repair had dropped got 201. Clones failed, and `repair` refused the log, whose last verdict did not follow from the earlier slots.

**Cause.** A [repair marker](running-instance-checkpoints-after-repair.md) replaced the `Log` only for later requests. The old one still stored uploads and slots.

**Fix.** Before either, a `Log` that has detected a repair replays the stored slots, once. If they yield another state, the write fails: with 503 before its upload, and with "outcome unknown" after it.

**Alternatives.** Failing every such write would fail pushes after a repair that changed nothing. Submitting the operation to the new `Log` is unsafe, because it was validated against packs that the repair may have dropped.

**What remains.** A busy instance lists the log only for a checkpoint, and writes on its old state until then. So the instances [must stop first](busy-instance-decides-on-state-before-repair.md).

**Test.** `TestPushThatDetectsARepairIsNotDecidedOnTheFormerState`, `TestRepairDetectedDuringAnUploadPreventsTheSlotWrite`, `TestRepairThatPreservesTheStateFailsNoPush`.

**Cost.** The writes that are in progress at the detection wait for one replay of the log.
