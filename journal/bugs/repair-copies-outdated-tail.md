# `repair` copied a slot from the tail of a lost history

**Found by.** The first tester of changes (a model).

**How it showed.** The store lost the newest slots but not the tail, and later lost a slot that had reused one of their numbers. `repair` wrote the
old slot in its place, and exited with 0.

**Cause.** The fix that [copies slots from the tail](repair-omits-lost-upload.md) introduced it. It compared whichever neighbors of the gap the
tail held, and the preceding slot is common to both histories.

**Fix.** A copy is used only if the tail also holds the stored slot after the gap.

**Test.** `TestRepairIgnoresTheTailOfALostHistory`.
