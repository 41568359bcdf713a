# Blame followed another parent than git when modes differed

- **Found by:** an independent model test of API reads.
- **Symptom:** At a merge whose parents had the same content with different modes, lines got another commit than in `git blame`.
- **Cause:** Blame skipped commits with the filter of `git log`, which compares the mode too, and so went to the second parent.
- **Fix:** The walk stops at each merge in which the file differs from its first parent. That alone would have preferred a renamed copy in the first parent to the same path in the second, so the parents are now searched in two passes, as git does.
- **Cost:** The trees of each such merge are read.
- **Test:** `TestBlameChoosesTheParentAndTheLinesThatGitDoes`.
