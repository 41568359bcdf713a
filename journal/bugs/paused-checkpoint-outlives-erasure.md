# A paused checkpoint stored erased ref names again

**Found by** a model that tested a caveat of the manual.

**Symptom.** An instance was paused before it stored a checkpoint, and resumed after `namespace erase-logs`. The ref names and actors stayed for good, since no sweep visits an idle log.

**Fix.** As for [a repack](paused-repack-stores-purged-secret.md), the body of each checkpoint and ref table checks the log before its last byte.

**Cost.** A sync of the log, only if the instance's state is over 10 s old.

**What remains.** No sender can recall a request that is already in the network, and a store accepts it for 15 minutes. A repeated erasure deletes it, and [is safe](repeated-erasure-deletes-later-repository.md).
The wait of `namespace purge` covers every checkpoint from before the deletion. The upload of a paused push is garbage, like any rejected one.

**Why no wait closes it.** A paused instance may send its upload at any later time, under a key that the erasure cannot predict, and the store offers no way to refuse a plain PUT.
So for every end of the command there is a run in which the write follows it. The command claimed completion anyway; it now prints `Not final`, and a sweep deletes such a key.

**Test.** `TestCheckpointThatWasPausedAcrossAnErasureIsNotStored`.
