# A fork with a stalled body copied a later repository

**Found by.** The fifth tester of changes (a model).

**Symptom.** The source was deleted and its name reused during the stall, and the fork got 201.

**Cause.** [The limit for slow bodies](bug-stalled-body-reverts-rollback.md) omitted the pin, which is the fork's only operation on its source.

**Fix.** It covers the pin of an active repository. Open: the target of a fork or creation is named in the body, so a stalled one can still take a
name that was created and deleted meanwhile.

**Test.** `TestStalledForkDoesNotCopyALaterRepository`, and the expected failure `TestStalledCreationDoesNotUndoADeletion`.
