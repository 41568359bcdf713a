# A resumed `namespace purge` destroyed a later repository

**Found by** an independent model test of the life cycle of names.

**Symptom.** The command was paused, a second run and `erase-logs` succeeded, and a push reused the name. The first run then deleted and purged that repository, and exited with 0.

**Cause.** Each pass deleted the name again on a fresh state, on purpose: a push may have created it again.

**Fix.** The command reads each name once before its first write. Each deletion states that slot as its precondition, and each purge refuses a repository that was created or restored after it, with exit code 4.

**Test.** `TestPausedPurgeOfANamespaceKeepsALaterRepository` pauses at each write.

**Cost.** One more read of each log. A push that recreates a name during the command now needs a second run.
