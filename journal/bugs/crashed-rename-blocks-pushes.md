# A crashed rename refused pushes for ever

**Found by** the tester of known issues (a model).

**Symptom.** Thirty days after an instance crashed behind the freeze, every push was still refused.

**Cause.** Only a repeated rename call took the remaining steps.

**Fix.** `Service.FinishRename` takes them in the name of the freeze's actor. The advertisement of a push, a Git LFS upload, a
sweep and `gc` call it.

**Test.** `TestInterruptedRenameEndsWithoutARepeatedCall`.

**What failed.** The first version continued on whatever state it read after finishing the rename. Seed 30 of the simulation
paused a Git LFS upload there, and applied it to a later repository.

**Cost.** The push that finishes a rename waits for it.
