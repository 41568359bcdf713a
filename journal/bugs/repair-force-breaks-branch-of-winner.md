# `repair` hid an ambiguity, and advised a `--force` that broke a branch

**Found by.** the third operator tester (a model). It was a regression from the closure check.

**How it showed.** Two pushes raced, a later branch started from the winner, and the race's slots were lost. `repair` reported a lost upload, and
`--force` applied the loser.

**Cause.** The closure error preceded the report of ambiguity, and assumed a lost upload.

**Fix.** If the plan rejects an ambiguous push with a pack, `repair` prints the verdicts and asks for `--prefer`.

**Test.** `TestRepairAsksForAPreferenceIfABranchNeedsAnAmbiguousPush`.
