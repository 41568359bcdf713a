# Blame ignored .mailmap

- **Found by:** an independent model test of cases from public bug reports.
- **Symptom:** Blame reported the former name and email of an author whom `git blame` maps.
- **Cause:** The stored identities were sent.
- **Fix:** The commits of a blame are mapped by the `.mailmap` of the default branch, as in a bare repository. Other endpoints still give the stored identities.
- **Cost:** A blame also reads the root tree of the default branch.
- **Test:** `TestBlameMapsIdentitiesAsGitDoes`.
