# Two recoveries of one fork failed the restore's `gc`

**Found by.** The tester of backups and upgrades (a model).

**How it showed.** `packlog gc` exited with 1 and "superseded by a concurrent operation". Once, both added a replacement pin, and one of those stayed
for ever.

**Cause.** Since [an earlier fix](slow-restore-deletes-packs-of-fork.md), the source's collection recovers a fork too.

**Fix.** The pin is added first, and a superseded copy is no error. A holder releases all of its replacement pins.

**Test.** `TestConcurrentRecoveriesOfAForkSucceedAndLeaveNoPin`.
