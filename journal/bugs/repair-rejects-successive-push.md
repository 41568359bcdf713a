# `repair` rejected the second of two successive pushes

**Found by.** The operator tester (a model).

**How it showed.** Slots around a checkpoint were lost. `repair` exited with 0, and an acknowledged push with an intact upload and no conflict was
rejected.

**Cause.** The first order put both pushes before the checkpoint. To agree with it, the search moved the first push past the observed slot of the
second, and the check for ambiguity kept that moved window.

**Fix.** A checkpoint lists the decided uploads whose window is open, so it shows on which side each decision lies; `tail.listWindow` uses that. A
user's operation that the plan does not accept is now ambiguous unless evidence excludes it. See [repair](../repair.md#evidence-and-ambiguity).

**Test.** `TestRepairKeepsSuccessivePushesAroundACheckpoint` and `TestRepairOfRandomLogsAgreesWithTheOriginalSlots`.

**Notes.** The first version excused any operation of which a copy was accepted. Reading the random test's failures showed that an earlier copy, which
a later request had undone, would count too. The copy must now follow the operation's observed slot.
