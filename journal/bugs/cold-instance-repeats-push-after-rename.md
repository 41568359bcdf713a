# A cold instance applied a keyed push again after a rename

**Found by** an independent model test of the commit path.

**Symptom.** A keyed push created `master` with a self-contained pack. The branch was deleted, and the repository renamed. The copy then created the branch again under the new name.

**Cause.** The search for an earlier copy used the cached state, in which the name was free, so it followed no former name. It assumed that a copy after that state violates a precondition, but a push ignores a creation.
A warm instance that had read the free name did the same.

**Fix.** If the name is free in the cached state, a keyed write uses a state that is not older than its first head.

**Test.** `TestCopyOfASelfContainedPushIsNotAppliedUnderANewName`.

**Cost.** One round trip for a keyed write to a name that the instance had cached as free. A cold instance already waits for that head.
