# A `repair` that was killed after its reset left the name blocked

**Found by** an independent model reading, as a suspicion, and then shown in a Go test.

**Symptom.** `recover` had [reported a missing slot](later-write-resolves-reported-slot.md), and a `repair` rebuilt it, but died before it deleted that report. Every later `repair` left the report, and collection refused the name.

**Cause.** Only the slots that the same run had rebuilt resolved a report, and the second run found no gap.

**Fix.** A slot that the log's last reset supersedes resolves it too.

**Test.** `TestInterruptedRepairOfAReportedSlotResolvesItWhenRepeated`, which crashes at each write.
