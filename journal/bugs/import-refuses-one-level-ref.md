# A ref directly under refs/ stopped an import

- **Found by:** the reports tester (a model).
- **Symptom:** A mirror with `refs/wip` imported nothing.
- **Cause:** Like git's receive-pack, the log refuses such a name.
- **Fix:** The ref is imported as `refs/one-level/wip`, and the command says so. Skipping it would lose its commits. Accepting the name
  would change the log's decision rules.
- **Test:** `TestImportKeepsARefDirectlyUnderRefs`.
