# `gc` of a renamed source read its forks one at a time

**Found by.** The growth tester (a model).

**How it showed.** `gc` of the former name of a repository with 1,000 forks took 71 s.

**Cause.** `releaseOrphanPins` called `recoverRenameTarget` in sequence, which reads the holder of every pin from before the last deletion.

**Fix.** The holders are read concurrently first, each name once. Only a pin that is not held, or whose holder could not be read,
takes the sequential path, which reads again. So do the checks before a release. It now takes 4.2 s.

**Test.** `TestCollectionOfARenamedSourceReadsTheForksConcurrently`.

**Notes.** A holder without its pin costs one more read. `recoverDescendants`, which runs for lost and orphan pins, is still sequential.
