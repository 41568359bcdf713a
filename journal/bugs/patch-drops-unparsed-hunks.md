# A commit from a patch omitted edits, and got 201

**Found by** an independent model test of assumptions about git.

**Symptom.** A file whose hunk header was a bare `@@`, or whose hunks were cut off, stayed unchanged. A diff of two paths kept the old one. A mode change turned a symbolic link into a file.

**Cause.** The parser, go-gitdiff, skips unknown lines and returns a file without hunks, which counted as a mode change. Nothing read the old mode, and only a rename removed the old path.

**Fix.** packlog reads and applies patches by the rules of `git apply`, with its own parser. A file without a change is refused, types must agree, and the old path goes unless it is copied.

**Test.** `TestUnusualPatchHasTheTreeOfGitApplyOrIsRefusedLikeIt`, `TestMutatedPatchHasTheTreeOfGitApplyOrIsRefusedLikeIt`. Once, 80 seeds of 40 mutated patches each agreed with git 2.39 and 2.56.

**Rejected.** Keeping the library. Four of the patch bugs were in its handling of headers, and it does not report the kind of each header, so a wrapper would have parsed them again.

**What remains,** as in git: text after a valid hunk is ignored, also a further hunk under a bare `@@`. A series that edits a file and then deletes or renames it keeps the edited file.

**Cost.** No further store request. The time was not measured.
