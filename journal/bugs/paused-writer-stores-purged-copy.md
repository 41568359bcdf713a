# A paused writer of a clone pack or a hint stored purged objects

**Found by** a model, by reading every write that holds git objects.

**Symptom.** An instance was paused across a purge, stored its copy, and crashed. A clone pack stayed for up to 2 hours. A hint stayed for good, if the pause had outlasted its due marker.

**Cause.** Both writers checked the log only before and after the write.

**Fix.** They use the body of [a paused repack](paused-repack-stores-purged-secret.md), which checks the log before its last byte.

**Test.** `TestWriterThatWasPausedAcrossAPurgeStoresNoPack` and `TestCollectionThatWasPausedAcrossAPurgeStoresNoHint`.
