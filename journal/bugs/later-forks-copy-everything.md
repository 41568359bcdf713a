# Every fork of a restored fork copied all of it

**Found by.** The tester of backups and upgrades (a model).

**How it showed.** A month after a restore, 5 untouched forks of 4 MiB stored 20 MiB.

**Cause.** A fork copied its inherited packs if any ancestor had a replacement pin, which stays for ever.

**Fix.** It copies only if it uses a pack or Git LFS object that the holder of that pin has inherited too.

**Test.** `TestForkOfARecoveredForkCopiesNothing`.
