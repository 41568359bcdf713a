# A delayed copy of a push outlived a purge

- **Found by** a tester of changes (a model), as a lead from [the same bug for Git LFS objects](late-lfs-object-outlives-purge.md). It was reproduced only in a Go test.
- **Symptom.** The network holds one PUT of a pack, whose hedge or retry succeeds. It arrives after the purge, and stays for a grace period. No client can read it.
- **Cause.** Nothing in the bucket shows a request in flight, and a store accepts it for 15 minutes.
- **Fix.** `packlog purge` and `namespace purge` delete at once, wait 16 minutes, and search again. `--no-wait` and `gc` with zero periods take about 11 s, and report that they are not final. `gc` keeps that duration because releases have documented it, and scripts with timeouts rely on it.
- **Not tried.** The marker of Git LFS uploads, which would add three requests and round trips to every push, and forbid its hedge.
- **Why `--no-wait` cannot be final.** Until the request arrives, the bucket equals one in which it was never sent. Its key holds a nonce, so no key can be occupied in advance, and a store cannot be told to refuse it. A command that returns within 15 minutes thus cannot exclude it.
- **Cost.** 16 minutes for each purge with the default.
- **Test.** `TestDelayedCopyOfAPushDoesNotOutliveAPurge`, with and without the wait, and `TestDelayedUploadDoesNotOutliveThePurgeOfANamespace`.
