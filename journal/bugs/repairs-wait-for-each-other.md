# Two logs that pinned each other could not be repaired

**Found by.** the third operator tester (a model).

**How it showed.** After a rename and its reversal, both logs lost a slot. Each `repair --force` failed on the other's gap.

**Cause.** `readForks` required a readable log of every pin's holder.

**Fix.** A damaged log of a fork makes the plan ambiguous, so `--force` applies it.

**Test.** `TestRepairReportsAForkWithADamagedLog`.
