# A fork with a stalled body copied a later repository

**Found by.** The fifth tester of changes (a model).

**Symptom.** The source was deleted and its name reused during the stall, and the fork got 201.

**Cause.** [The limit for slow bodies](stalled-body-reverts-rollback.md) omitted the pin, which is the fork's only operation on its source.

**Fix.** It covers the pin of an active repository. The target is named in the body, and has [its own fix](stalled-creation-undoes-deletion.md).

**Test.** `TestStalledForkDoesNotCopyALaterRepository`.
