# A sync reloaded a replaced slot forever

**Found by** an independent check (a model). The sync never ended, and sent store requests for as long as the process ran.

**Cause.** If a record needs refs whose table is gone, the reader loads its state again. It ignored a result with another stamp, as after an overwritten slot, and tried again.

**Fix.** Such a result fails the log, so the instance opens a new one.

**Test.** `TestSyncEndsIfItsRefTableIsLostAndItsLastSlotIsReplaced`.
