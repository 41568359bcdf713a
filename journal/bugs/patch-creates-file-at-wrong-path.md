# A commit from a patch created a file at another path than git

**Found by** an independent model test of public bug reports against other tools.

**Symptom.** A `diff -u` section after a `git diff` created `b/src/new.py`. Sections without prefixes created `new.py` in place of `src/new.py`.

**Cause.** Whether to strip a prefix was decided once for the whole text, from its format.

**Fix.** Each path loses its first directory, until a `diff -u` header names a path without one. That is git's rule. See [the parser](patch-drops-unparsed-hunks.md).

**Test.** `TestUnusualPatchHasTheTreeOfGitApplyOrIsRefusedLikeIt`, `TestMutatedPatchHasTheTreeOfGitApplyOrIsRefusedLikeIt`.

**Cost.** No further store request. The time was not measured.
