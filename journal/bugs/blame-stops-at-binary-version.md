# Blame stopped at an earlier version with a NUL byte

- **Found by:** an independent model test of cases from public bug reports.
- **Symptom:** Every line was attributed to the commit that removed one NUL byte.
- **Cause:** A version that is not text was compared as an empty file. So was one above 16 MiB or 500,000 lines.
- **Fix:** Binary versions are compared by line. So is an earlier version of up to 64 MiB and 2,000,000 lines, if the request can get its memory. A larger one is streamed: if it has no line of its successor, as before a move to Git LFS, the answer is exact, and otherwise the request gets 400 with the limit.
- **What failed:** Applying the limits of the file itself to its earlier versions, which refused a file that had shrunk.
- **Cost:** An oversized earlier version is read up to three times per comparison.
- **Test:** `TestBlameChoosesTheParentAndTheLinesThatGitDoes`.
