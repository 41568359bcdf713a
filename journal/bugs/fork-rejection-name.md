# The copy of a rejected fork named the wrong repository

**Found by.** The record tester (a model).

**Symptom.** A copy got "source: repository already exists" for a target that had existed. Renames did the same.

**Cause.** The log holds only the verdict, and the name came from the copy's own reason for a rejection.

**Fix.** The verdict's code selects the name: only the target can be taken, and only the source can be missing.

**Test.** `TestCopyOfARejectedForkOrRenameNamesTheSameRepository`.
