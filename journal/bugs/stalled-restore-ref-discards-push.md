# A stalled `restore-ref` discarded a later push

**Found by** the eleventh tester of changes (a model). The call stalled for 4 s, was repeated elsewhere, and then applied on top of a later push.

**Cause.** It takes its old value from the state after the stall, so [the search for a repetition](partitioned-body-reverts-rollback.md) looked for the wrong one.

**Fix.** If its first state is over 2 s late, any change of the ref in an unknown slot of the last 2 minutes gives 503.

**Test.** `TestDelayedRefRestorationFailsOnlyAfterAnUnorderedChange`.

**Cost.** That refused valid calls, and [was narrowed](stall-check-refuses-valid-writes.md).
