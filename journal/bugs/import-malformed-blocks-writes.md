# An imported invalid .gitmodules blocked later writes

- **Found by:** the operator tester (a model).
- **Symptom:** A push or an API commit that added an unrelated file was refused, with the advice to run the import.
- **Cause:** Each new tree that names a stored `.gitmodules` blob has it validated, unless the entry comes from a delta base.
- **Fix:** A blob that fails is admitted if a stored parent of the pushed commits already has it under that name. Admitting every
  stored blob would let a client push the text under another name and rename it. The search reads at most 20,000 trees, shallowest first.
- **Test:** `TestImportedInvalidGitmodulesBlockNoOtherChange`.
- **Wrong guess:** That the blob is never in the pack. A client that has not fetched the newest tip sends stored history again.
