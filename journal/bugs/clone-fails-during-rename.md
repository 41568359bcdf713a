# A clone failed if a rename ended during its negotiation

**Found by** the second record tester (a model). No release had this bug.

**Symptom.** `git clone` got "repository not found: it was renamed" in 5 of 12 renames.

**Cause.** A fetch checked the repository's existence again before it added tags, where it no longer follows a rename. For a frozen repository that check reads the new name's log.

**Fix.** A fetch checks it once. The pin of the rename keeps its packs.

**Test.** `TestFetchContinuesIfARenameEndsAfterItsSync`.

**Cost.** None.
