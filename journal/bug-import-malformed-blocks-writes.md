# An imported invalid .gitmodules blocked later writes

- **Found by:** the operator tester (a model).
- **Symptom:** A push or an API commit that added an unrelated file was refused, with the advice to run the import.
- **Cause:** Each new tree that names a stored `.gitmodules` blob has it validated, unless the entry comes from a delta base.
- **Fix:** A stored blob that fails is admitted if a stored parent of the pushed commits already has it under that name. Admitting every
  stored blob would let a client push the text under another name and rename it. The search reads at most 20,000 trees, shallowest first.
- **Test:** `TestImportedInvalidGitmodulesBlockNoOtherChange`.
