# After a backup across the promotion of a fork, a cycle of pins kept a deleted repository

**Found by** a tester of the fixes (a model).

**How it showed.** A backup listed the namespace of A. Then A was created and forked to B, A was deleted, and B was renamed to A. After the restore, `gc` created A again. Once A was deleted, its pack stayed through 360 days of sweeps, and every purge exited with 1 and "superseded by a concurrent operation".

**Cause.** The log of A lacks the pin of B, so `replaceLostPin` adds a replacement pin. But A now holds the successor of B. That pin covers what A inherited from B, so A keeps the pin of the rename in B, which covers what B inherited from A.

**Test.** `TestPromotionOfAForkDuringABackupDoesNotPreventItsExpiry` is expected to fail.
