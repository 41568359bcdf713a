# `repair` prescribed a deletion after which it still refused

**Found by.** the third operator tester (a model), and independently a new random test of logs with replaced slots, forks, repacks and gaps.

**How it showed.** The operator deleted the printed slot, and the next `repair` exited with 5. The first random run failed for 43 of 300 logs, mostly
in this way.

**Cause.** The remedy was not checked. It failed if the discarded slot had a checkpoint, or if the log had a second replaced slot. A log with both a
gap and a replaced slot was repaired as if it had only the gap.

**Fix.** `repair` rebuilds all replaced and missing slots in one plan. It prints a remedy only after planning the repair that would follow, and adds
the checkpoints if one belongs to a discarded slot. A push that the stored slot rejected is now ambiguous, because the lost slot may have accepted it.

**Test.** `TestRepairDiscardsTheCheckpointOfAConflictingOverwrite`, `TestRepairReportsAPushThatOnlyTheReplacementRejected` and
`TestRepairOfRandomReplacementsKeepsBothHistoriesOrRefuses`, which follows each remedy. Of 8,000 logs, 2,113 were rebuilt, 1,981 were ambiguous, 3,854
needed a deletion and 52 a backup.

**Notes.** The generator does not lose a replaced slot or its successor. Only that pair shows two histories: without it, the bucket equals one in
which the omitted push was never acknowledged, as in [a lost upload](repair-omits-lost-upload.md).
