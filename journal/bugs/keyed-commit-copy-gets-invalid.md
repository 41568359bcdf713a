# The copy of an applied commit got 400 or 404

**Found by.** The api tester (a model).

**Symptom.** After its branch was merged and deleted, the copy of a commit that deleted a file was told that the path does not exist.

**Cause.** The commit is built before its key is looked up, and an error of that step was returned at once. A thin push had the same fault once its
base was gone.

**Fix.** Both look for an earlier copy before they report an invalid request.

**Test.** `TestCopyOfAnAppliedCommitIsNotInvalid` and `TestCopyOfAnAppliedThinPushIsNotRejectedWithoutItsBase`.

**Cost.** One round trip for an invalid request with a key.
