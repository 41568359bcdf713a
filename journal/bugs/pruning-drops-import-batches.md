# A pruning dropped the batches of a running import

**Found by** a model, by reading the code.

**Symptom.** An import in batches into a repository with a due pruning failed with `missing necessary objects`, and lost its progress.

**Cause.** Pruning retains only the values that recent slots name, and the push of a batch named none.

**Fix.** That push names the heads of all batches so far, in `Push.RetainedIDs`. They are retained like the value of a deleted ref.
The exhaustive model of collection, extended by an importer, loses a batch without this rule and none with it.
A purge of all unreachable objects still drops the batches, as it must.

**Test.** `TestPruningKeepsTheBatchesOfARunningImport` and `TestBatchesOfAnAbandonedImportStayForTheRetentionPeriod`.
