# After a backup across the promotion of a fork, a cycle of pins kept a deleted repository

**Found by** a tester of the fixes (a model).

**How it showed.** A backup listed the namespace of A. Then A was created and forked to B, A was deleted, and B was renamed to A. After the restore, `gc` created A again. Once A was deleted, its pack stayed through 360 days of sweeps, and every purge exited with 1 and "superseded by a concurrent operation".

**Cause.** The log of A lacks the pin of B, so `replaceLostPin` adds a replacement pin. But A now holds the successor of B. That pin covers what A inherited from B, so A keeps the pin of the rename in B, which covers what B inherited from A.

**Fix.** B records only its link, and no replacement pin, if it retains the inherited packs for A alone. No existing pin is released.

**Failed attempt.** That change alone passed the tester's script, but lost the packs of a deleted fork in 16 of 240 generated scenarios. Eight of them had been protected by the pin of B. The other eight failed without the change too: see [that bug](promoted-fork-loses-packs-of-deleted-fork.md). With both fixes, none of 500 scenarios lost an object. They varied a second fork's source and state, the order of the collections, and what happened to A afterwards.

**Limit.** If B has another fork or was deleted, its replacement pin may be all that protects those packs, so it is still added. With another fork, the cycle still forms (`TestPromotionOfAForkThatHasAForkDuringABackupDoesNotPreventItsExpiry` is expected to fail). The check does not follow renames through a third name either. Releasing a cycle needs a reachability search across logs, which was not attempted.

**Test.** `TestPromotionOfAForkDuringABackupDoesNotPreventItsExpiry`.

**Cost.** No request.

A later tester (a model) showed that the kept announcement lets one more sequence form the cycle: the promoted fork had a deleted fork, and both are restored and deleted again.
That cycle covers only Git LFS prefixes, so a purge exits with 0 and leaves their objects. No test covers that exit code, and no fix was tried. The earlier code formed cycles in simpler sequences, so the fix stays.
