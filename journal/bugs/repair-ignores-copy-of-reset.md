# `repair` ignored its copy of a reset if the next slot was damaged too

**Found by** a recorded run under faults, in an independent model test.

**Symptom.** A log had been repaired twice, a day apart. The store then damaged the second reset and its successor. `repair` exited with 5 within the grace period, and `--force` lost the history of four slots.

**Cause.** A copy may be of a history that the store has lost, so it needs proof. Only the hash in the next slot, or in a checkpoint of the reset, counted. Without the copy, the slot of the first repair was missing again, and its upload was gone.

**Fix.** The first intact slot or checkpoint after the gap decides. Each names the slot of the last reset, and the replay then checks the copy's state against all of them.

**Not built.** Trying every unproven copy as a candidate: without a later slot or checkpoint, an outdated copy would silently replace a push.

**Tests.** `TestRepairUsesTheCopyOfAResetWhoseSuccessorsAreDamagedToo`, `TestRepairIgnoresTheCopyOfAResetWhoseSlotWasUsedAgain`.
