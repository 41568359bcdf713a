# After a repair, every push failed on a slot before the reset

**Found by** simulation seed 10,488.

**Cause.** A repair crashed between its reset and its checkpoint. Cold instances then applied the slots before the reset from the tail, and one of those had been
replaced. A writer confirms the two slots before the last, so each push reported a lost slot, while another `repair` found nothing to do.

**Fix.** A reset replaces the whole state, so applying it ends the checks of earlier slots, as a checkpoint does.

**Test.** `TestPushAfterAResetDoesNotRelyOnEarlierSlots`.
