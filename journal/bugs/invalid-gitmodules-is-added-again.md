# An imported invalid .gitmodules could be copied

- **Found by:** the fourth tester of changes (a model).
- **Symptom:** A commit added the file where its parent lacked it, if a subdirectory or another pushed branch had it.
- **Cause:** [Inherited files](import-malformed-blocks-writes.md) were one set of blob IDs for the whole push.
- **Fix:** Once such a blob is admitted, each new commit is compared with its own parents. A file in the root directory, where git reads it,
  must be in a parent's root directory. Any other may be anywhere in a parent: equal paths would refuse the move of a directory of fixtures.
  As before, a commit may reuse a stored tree, or the entries of a delta base, without validation. `git fsck` reports the same blob either way.
- **Test:** `TestInvalidGitmodulesIsInheritedOnlyFromOwnParents`, `TestImportedInvalidGitmodulesCannotBeCopiedToTheRoot`.
- **Cost:** Only for a push with such a blob: its new commits and trees are read again.
