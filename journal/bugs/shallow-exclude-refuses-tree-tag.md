# `--shallow-exclude` refused the tag of a tree

- **Found by:** an independent model test of fetches.
- **Symptom:** The clone failed with `deepen-not names no commit`.
- **Cause:** The refusal followed older versions of git. Version 2.56 excludes nothing.
- **Fix:** Such a request selects the whole history, and deepens a shallow client.
- **Cost:** None.
- **Test:** `TestExcludingATagOfATreeSelectsTheWholeHistory`.
