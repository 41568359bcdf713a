# An import of a mirror failed with safe.bareRepository=explicit

- **Found by:** an independent model test of imports, as a lead.
- **Symptom:** With that setting of git, the documented import of a mirror clone failed.
- **Cause:** Git had to discover the source from its working directory.
- **Fix:** The importer overrides the setting for its own commands, since the operator has named the source.
- **Cost:** None.
- **Test:** `TestMirrorIsImportedAlthoughGitRequiresAnExplicitBareRepository`.
