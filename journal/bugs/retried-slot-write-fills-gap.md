# A retried slot write could fill a lost slot below a surviving one

**Found by** the first tester of changes (a model), in the code. In the test, a push that conflicts with the surviving slot was accepted.

**Cause.** The retry confirmed only the preceding slot.

**Fix.** It also lists the log, and takes its slot as lost to another writer if a later one exists.

**Test.** `TestRetriedSlotWriteDoesNotFillAGap`.

**Cost.** One LIST before each retry of a slot write, except after throttling.
