# `repair` applied a push that a protection had rejected

**Found by.** The operator tester (a model).

**How it showed.** A forced push lost a race against `repo protect`. After the loss of their slots, `repair` accepted both and exited with 0.

**Cause.** Only operations that the chosen order rejected were examined for ambiguity.

**Fix.** An accepted operation that no evidence confirms is ambiguous if another one can have preceded and rejected it (`canHaveFailed`): a
protection, a new default branch, a deletion, a rename, a pruning, a refusal of the same request, or a ref with a conflicting name.

**Test.** `TestRepairReportsAPushThatAnotherOperationMayHaveRejected`.

**Notes.** This costs refusals: a forced push and a later protection in the lost slots now need `--prefer` or `--force`, even if they did not overlap,
because the bucket does not show that.
