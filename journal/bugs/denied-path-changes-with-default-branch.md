# A token changed a denied path by changing the default branch

**Found by.** An independent model test of access control. A model test of the core found the outdated instance.

**How it showed.** A token created `main` at an old commit and deleted the implicit default branch `trunk`, so the default branch had the old workflow.
Also, after an administrator had changed the default branch, an instance that had not seen that let the token roll the new default branch back.
After a rewind of the default branch, it let the token take the removed change.

**Cause.** Every deletion passed. And a state of any age may accept a push, because the log decides it again, but the log does not know denied paths.

**Fix.** Such a token cannot delete the default branch. If a verdict depends on which branches are trusted, the push is validated again when a fresh state has other settings or a rewind.
The first attempt still failed: `Cursor.Confirm` read the checked slot after the check had advanced the cursor, by Go's order of evaluation, and so skipped the second validation.

**Cost.** Each push of such a token starts a read of the log's head, which concurrent requests share. One that does more than add new commits to a branch waits for it, up to one round trip.

**Test.** `TestDefaultBranchIsNotDeletedWithDeniedPaths`, `TestOutdatedInstanceProtectsTheNewDefaultBranch` and `TestOutdatedInstanceDoesNotTrustARewoundChange`.
