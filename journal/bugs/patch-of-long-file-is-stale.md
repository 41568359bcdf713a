# A patch of a long file got 409

**Found by** an independent model test of assumptions about git.

**Symptom.** A one-line change got 409 in a file of 510,000 lines or of 17 MiB, and for a submodule marked `-dirty`. A name that ends in a backslash got 400.

**Cause.** The file was read with the limits of the diff writer. The suffix was parsed as part of the ID. The library took the closing quote for an escaped one.

**Fix.** Only the patch's own limit of 32 MiB applies, at 4 bytes of memory per line. See [the parser](patch-drops-unparsed-hunks.md).

**Test.** `TestUnusualPatchHasTheTreeOfGitApplyOrIsRefusedLikeIt`, `TestMutatedPatchHasTheTreeOfGitApplyOrIsRefusedLikeIt`.

**Cost.** No further store request. The time was not measured.
