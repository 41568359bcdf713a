# Mass deletions starved the creation of a branch

**Found by.** The known tester (a model).

**Symptom.** While one client replaced 600 branches per push, a push of a new branch was uploaded about 100 times in 30 s.

**Cause.** The state keeps 512 deletions, so the verdict was `unverified`. The author checked the slots and submitted again, by when there were new
deletions.

**Fix.** A state keeps, in memory only, hashes of the refs that the last slots deleted, and their changes of settings. The writer of a slot resolves
the verdict with them, and stores the operation with its own slot as the observed one. Every release derives the stored verdict from that, so neither
the format nor a rule changed. A writer that has skipped slots leaves the check to the author, as before.

**Test.** `TestNewBranchIsAcceptedWithAMassDeletionDuringEveryAttempt`. It replaces a test that required six uploads for five mass deletions.

**Rejected or wrong.** More tombstones would change checkpoints, and only move the limit.

**Cost.** At most 4 MiB per cached repository, at 8 bytes per deletion.
