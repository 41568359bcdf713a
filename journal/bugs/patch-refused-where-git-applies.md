# A patch that git applies got 409 or 400

**Found by** an independent model test of public bug reports against other tools.

**Symptom.** Hunks in descending order were refused. So were two commits of one file, a rename and then an edit, and headers with CRLF or spaces before the timestamp.

**Cause.** The search for a hunk started after the previous one, and each section was applied to the parent's tree.

**Fix.** A hunk may match anywhere that no earlier one covers, nearest to its new line number. Sections apply in order. See [the parser](patch-drops-unparsed-hunks.md).

**Test.** `TestUnusualPatchHasTheTreeOfGitApplyOrIsRefusedLikeIt`, `TestMutatedPatchHasTheTreeOfGitApplyOrIsRefusedLikeIt`.

**Cost.** No further store request. The time was not measured.
