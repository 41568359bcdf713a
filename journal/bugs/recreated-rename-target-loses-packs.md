# A recreated rename target lost its packs

**Found by.** The tester of backups and upgrades (a model).

**How it showed.** A backup overlapped a push, a fork and the fork's rename. The new name passed `verify`, accepted a push, and an hour later could
not be cloned.

**Cause.** `packlog gc` created the target after it had listed the repositories, so nothing copied its inherited packs before the source deleted them.

**Fix.** That of [the slow restore](slow-restore-deletes-packs-of-fork.md), which also follows renames.

**Test.** The rename cases of `TestSourceThatIsCollectedFirstKeepsThePacksOfUnpinnedDescendants`.
