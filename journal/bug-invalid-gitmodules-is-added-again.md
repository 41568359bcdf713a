# An imported invalid .gitmodules can be copied (open)

- **Found by:** the fourth tester of changes (a model).
- **Symptom:** A commit added the file where its parent lacked it, if another directory or another pushed branch had it.
- **Cause:** [Inherited files](bug-import-malformed-blocks-writes.md) are one set of blob IDs for the whole push, without paths.
- **Attempts:** None: it needs a comparison of each commit with its parents. The earlier fix stays, since without it every write is refused.
- **Test:** `TestImportedInvalidGitmodulesCannotBeCopiedToTheRoot` is expected to fail.
