# A delayed copy of a push outlives a purge (open)

- **Found by** a tester of changes (a model), as a lead from [the same bug for Git LFS objects](bug-late-lfs-object-outlives-purge.md). It was reproduced only in a Go test.
- **Symptom.** The network holds one PUT of a pack, whose hedge or retry succeeds. It arrives after the purge, and stays for a grace period. No client can read it.
- **Cause.** Nothing in the bucket shows a request in flight, and a store accepts it for 15 minutes.
- **Tried.** A wait of 15 minutes before the last collection of every purge. That passed the test, but was not kept, because a purge otherwise takes about 11 s.
- **Not tried.** The marker of Git LFS uploads, which would add three requests and round trips to every push, and forbid its hedge.
- **Test.** `TestDelayedCopyOfAPushDoesNotOutliveAPurge` is expected to fail, and requires that a sweep deletes the pack.
