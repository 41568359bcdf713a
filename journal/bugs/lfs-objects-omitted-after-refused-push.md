# A push omitted its Git LFS objects after a refused push of another ref

**Found by.** A tester of changes (a model). It was a regression from tying the marker to one ref.

**How it showed.** After `git remote set-url`, a push of main was refused or was a dry run. A push to another branch was then accepted with only a
warning, and its clones failed.

**Cause.** git-lfs sends `locks/verify` only in its first attempt, and the marker named that attempt's ref.

**Fix.** A second marker holds the subject's last announced ref, and the slot. Until the log has that subject's update of the ref, it covers all of
the subject's pushes.

**Test.** `TestPushAfterAnUnappliedOneToAnotherRefRequiresItsLFSObjects`, `TestDeletedBranchOfAnotherCloneDoesNotMakeLFSObjectsRequired`.

**Notes.** The first fix compared the ref's value. The next tester showed that another subject's push then ended the marker, and a deletion revived
it. The fix costs one more parallel PUT per `locks/verify`, and a search of up to 256 slots for a missing object. For up to an hour after such an
attempt, a push of that subject with `lfs.url` needs the push option.
