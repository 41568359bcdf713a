# The log of another namespace's fork kept the ref names of an erased tenant

**Found by** an independent model review of the erasure, and reproduced in a Go test.

**Symptom.** `namespace erase-logs` exits with 0, while the creation of a deleted and purged fork in another namespace lists the refs that it copied. Its inherited pack keys may also encode actors.

**Cause.** The erasure follows a repository to its former names and sources, not to forks whose pins are released.

**Fix.** Before it erases anything, the command follows every pin in the tenant's slots, also a released one, to each fork and later name, and on to theirs. It records those of other namespaces under `erasures/`,
and exits with 4 until their stored creations are erased. Those logs also hold the history of the fork's owner, so it only prints the command that erases them. If a fork's log is already erased, its records lead to the further forks.

A record beyond the end of a recovered log is ignored; before, it failed every erasure of that name.

**Lost pins.** A pin in a lost slot names no holder. So the command also follows the links, which are never deleted. If a slot of the repository is lost, it reads the creations in every log of the bucket: `TestErasureFindsAPurgedForkWhosePinIsLost`.

**Limit.** Nothing in the tenant's keys shows a fork that was already purged when `recover` or `repair` closed the log without its pin, or a fork of a log that an earlier release has erased.
Finding those would take a read of every log in every erasure, since that log equals one that never had a fork. `TestErasureFindsAForkThatWasPurgedBeforeARecoveryLostItsPin` is expected to fail.

**Test.** `TestErasureRemovesTheRefNamesThatAPurgedForkHasCopied`, `TestErasureIgnoresAnotherRepositoryUnderTheNameOfAPinHolder`, `TestErasureIgnoresARecordBeyondTheEndOfARecoveredLog`.

**Cost.** An erasure reads each slot of the tenant once more, and the slots of every descendant once for each of its ancestors in the namespace. It lists the links of each.
After a lost slot it also reads every log of the bucket, once for all names that it processes at that time.
