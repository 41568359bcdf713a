# A resumed rename destroyed the last copy

**Found by** the collect tester (a model).

**Symptom.** A rename crashed after it had created its target, and the target was deleted. Repeating the rename 15 days later
answered 200 and removed the source without retention.

**Cause.** The last step checked only that the target had once been created. Both names were served meanwhile, so the target
looked like a spare copy.

**Fix.** Once the target exists, only it is served and listed. Its deletion or rename first redirects the source, so the
repository is deleted once, with its retention period. If the source is still frozen although the target is gone, which an earlier
release can leave, the rename is canceled, and a repeated call starts a new one.

**Test.** `TestResumedRenameKeepsTheLastCopy` and `TestDeletionOfARenameTargetAlsoEndsItsFrozenSource`.

**What failed.** Always canceling would bring a deleted repository back under its old name, with outdated refs.

**Cost.** A rename reads both logs once more. Deleting or renaming a renamed repository reads the log of its former name.
