# A slow `restore-ref` was taken for a stalled one

**Found by** the eleventh tester of changes (a model). Without a fault, the second step of a rollback got 503.

**Cause.** [The search for a repetition](partitioned-body-reverts-rollback.md) measured the delay until the submission, which included the call's own search of the log.

**Fix.** A request records when it read its first fresh state.

**Test.** `TestDelayedRefRestorationFailsOnlyAfterAnUnorderedChange`.
