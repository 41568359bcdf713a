# After a stall, each push read two minutes of slots

**Found by** the ninth tester of changes (a model). 300 branch deletions on a cold, stalled instance sent about 200,000 GETs.

**Cause.** Each ran its own [search for a rollback](partitioned-body-reverts-rollback.md).

**Fix.** The index of idempotency keys also holds the old values of the first 16 refs of each push, so an instance reads each slot once.

**Test.** `TestLatePushesShareTheirSearchForARollback`.

**Cost.** 8 bytes per such ref update, for 11 minutes.
