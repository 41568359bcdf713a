# A submodule with an ID of all zeros broke the API

- **Found by:** the api tester (a model).
- **Symptom:** After an import of such an entry, a commit to its directory got 500, its deletion got 400, listings and diffs omitted it, and
  a merge dropped it silently.
- **Cause:** The zero ID also meant that a path is absent.
- **Fix:** The mode says whether a path exists. No new tree may have the entry, so a commit that keeps it in a rewritten directory is told
  to delete it, and a merge reports it as a conflict.
- **Test:** `TestSubmoduleWithAnIDOfAllZerosIsAnEntry`.
