# `repair` silently dropped a push of a deleted repository

**Found by.** A tester of changes (a model).

**How it showed.** An old slot of a deleted repository was damaged. `repair` replaced it with a fence and exited with 0, and `repo restore` lacked the
slot's tag.

**Cause.** A later checkpoint was taken as proof of every earlier slot, but one after a deletion has no refs.

**Fix.** A checkpoint confirms only the slots after the last deletion before it.

**Test.** `TestCheckpointAfterADeletionDoesNotExplainAnEarlierSlot`.

**Elsewhere.** Any checkpoint hides a change that was undone before it, so `log` and `restore-ref` could lack it. An added fence is now ambiguous unless it
alone explains a checkpoint's floor (`TestRepairReportsALostOperationWhoseEffectACheckpointHides`).
