# A crashed rename refused API writes for an hour

**Found by** the second record tester (a model).

**Symptom.** After a crash behind the freeze, commits got 409 under the old name and 404 under the new one.

**Cause.** [Only pushes, Git LFS uploads and collection](crashed-rename-blocks-pushes.md) finished a rename.

**Fix.** An API write that the freeze rejects finishes the rename before it answers.

**Test.** `TestAPIWriteFinishesACrashedRename`.

**Cost.** That rejection waits for the rename.
