# The copy of a rename described a deleted repository as active

**Found by** the second record tester (a model).

**Symptom.** A keyed rename succeeded, and the new name was deleted. A copy got 200 with the description from the time of the rename.

**Cause.** The effect of a rename was checked only in the source's log, whose redirect was unchanged.

**Fix.** A copy that arrives after the redirect gets 504 unless the new name still holds the repository.

**Test.** `TestCopyOfARenameDoesNotDescribeATargetThatIsGone`.

**Cost.** None.
