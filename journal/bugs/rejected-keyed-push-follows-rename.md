# The copy of a rejected push followed a rename

**Found by** the second tester of changes (a model).

**Symptom.** A keyed push got `ng` during a rename. After the rename, its copy was applied under the new name. No release had this
bug.

**Cause.** The first [fix for credential helpers](rename-breaks-credential-helper.md) followed every verdict with the code
`renamed`, also the replayed one of the frozen state.

**Fix.** `Verdict.IsRedirect` accepts only the verdict of the redirect.

**Test.** `TestCopyOfAPushThatWasRejectedDuringARenameIsRejected`.

**Cost.** None.
