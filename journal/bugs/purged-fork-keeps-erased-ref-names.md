# The log of another namespace's fork kept the ref names of an erased tenant

**Found by** an independent model review of the erasure, and reproduced in a Go test.

**Symptom.** `namespace erase-logs` exits with 0, while the creation of a deleted and purged fork in another namespace lists the refs that it copied. Its inherited pack keys may also encode actors.

**Cause.** The erasure follows a repository to its former names and sources, not to forks whose pins are released.

**Fix.** Before it erases anything, the command follows every pin in the tenant's slots, also a released one, to each fork and later name, and on to theirs. It records those of other namespaces under `erasures/`,
and exits with 4 until their stored creations are erased. Those logs also hold the history of the fork's owner, so it only prints the command that erases them. If a fork's log is already erased, its records lead to the further forks.

A record beyond the end of a recovered log is ignored; before, it failed every erasure of that name.

**Lost pins.** A pin in a lost slot names no holder. So the command also follows the links, which are never deleted, and reads the creations in every log of the bucket: `TestErasureFindsAPurgedForkWhosePinIsLost`.
The first version read those only if a slot of the tenant was lost. It missed a fork that was already purged when `recover` or `repair` closed the log without its pin, since that log equals one that never had a fork:
`TestErasureFindsAForkThatWasPurgedBeforeARecoveryLostItsPin`. The search now runs once in every erasure.

**Wrong first attempt.** With the instance's own log client, one slot of another tenant that the store could not read failed every erasure.
The search now skips a damaged or unreadable log, and cannot write: `TestErasureSucceedsBesideTheDamagedLogOfAnotherNamespace`.

**Limit.** A fork is not found if both its pin and its own log are damaged, or if an earlier release has erased the log of its source.

**Test.** `TestErasureRemovesTheRefNamesThatAPurgedForkHasCopied`, `TestErasureIgnoresAnotherRepositoryUnderTheNameOfAPinHolder`, `TestErasureIgnoresARecordBeyondTheEndOfARecoveredLog`.

**Cost.** An erasure reads each slot of the tenant once more, and the slots of every descendant once for each of its ancestors in the namespace. It lists the links of each.
It also reads the state of every name in the bucket, and its slots through its last creation, 64 names at a time. For 4 million names at 50 ms and three round trips each, that is about 2.6 hours (calculated). An unreadable slot delays it by the retry period.
