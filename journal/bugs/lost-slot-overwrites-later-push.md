# A retried slot write joined two histories

**Found by** the tester of known bugs (a model). After a loss of one slot, another instance reused its number. The first instance retried
the next slot, and two conflicting pushes got `ok`.

**Cause.** The retry did not wait for a confirmation of the preceding slot.

**Fix.** [Each attempt confirms it](lost-slot-then-retried-write.md), by its stamp.

**Test.** `TestPushAcrossABriefRestartConfirmsThePrecedingSlot`, case `replaced`.

**Cost.** None.
