# A token changed a denied path by changing the default branch

**Found by.** An independent model test of access control. A reading of the fix (by a model) found the outdated instance.

**How it showed.** A token created `main` at an old commit and deleted the implicit default branch `trunk`, so the default branch had the old workflow.
Also, after an administrator had changed the default branch, an instance that had not seen that let the token roll the new default branch back.

**Cause.** Every deletion passed. And a state of any age may accept a push, because the log decides it again, but the log does not know denied paths.

**Fix.** Such a token cannot delete the default branch. If a verdict depends on which branches are trusted, the push is validated again when a fresh state has other ones.
The first attempt still failed: `Cursor.Confirm` read the checked slot after the check had advanced the cursor, by Go's order of evaluation, and so skipped the second validation.

**Cost.** Up to one more round trip for such a token's push that brings a change of a denied path into a ref, or deletes a branch while the default branch is implicit.

**Test.** `TestDefaultBranchIsNotDeletedWithDeniedPaths` and `TestOutdatedInstanceProtectsTheNewDefaultBranch`.
