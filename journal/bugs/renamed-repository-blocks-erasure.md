# The former name of a live repository blocked `erase-logs` of its namespace

**Found by** an independent model test of off-boarding.

**Symptom.** An erasure printed `namespace erase-logs` for the namespace of a purged fork. A live repository there had been renamed, and had then deleted a branch.
The command reported its former name as a deleted repository with a holder, printed a purge that would destroy that restorable branch, and erased no log.

**Cause.** Only a name that held a repository, or could restore one, counted as in use.

**Fix.** So does a name whose last repository exists under another name of the namespace. The command skips it, and exits with 4 like for any name in use, where it used to exit with 1 or 4.

**Test.** `TestFormerNameOfALiveRepositoryDoesNotBlockOtherErasures`.

**Cost.** One more search for the new name of each renamed repository.
