# After a backup across a rename cycle, `gc` created a deleted repository again

**Found by** a tester of the fixes (a model).

**How it showed.** A backup copied the log of A, then A was renamed to B, back, and to B again. Both names were deleted after the restore. A pack and a Git LFS object stayed for a year, and `gc B` then created A again.

**Cause.** The log of A lacked the second rename, so its pin in B counted as the last copy of a repository, to be created again once A was free. And because B had been reused, sweeps checked that pin only until its announcement was deleted.

**Fix.** A lost target is not created if a later rename has brought the same repository back, and the pin is released as an orphan. Any other blocked rename keeps the announcement of its pin, so `gc` reports it until the name is free.

**Wrong guess.** A later rename from A to B does not prove the return: A may have held another repository by then. No ID outlasts a rename, so the two must share a pack or Git LFS prefix, and neither may be a fork.

**Regression.** The first fix also accepted forks with an equal `ForkedFrom`. A tester (a model) showed that it lost a repository whose fork took its name, if that repository was a promoted fork itself.

**Limit.** A fork, an empty repository, or one that was fully repacked between the two renames has no such proof. `gc` reports its rename as blocked, and creates the outdated copy as soon as the name is free
(`TestRenameCycleOfAForkDuringABackupDoesNotUndoADeletion` is expected to fail).

**Test.** `maintenance/rename_cycle_test.go`.

**Cost.** A name that redirected to B before that cycle no longer redirects after the restore. It used to lead to the outdated copy.
