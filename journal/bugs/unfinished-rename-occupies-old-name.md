# An unfinished rename occupied a name that reads called renamed

**Found by** the checker of recorded requests, in a run by a developer (a model).

**Symptom.** Between the creation of the target and the redirect, reads of the old name reported the new one. A create, fork or rename to the old name got 409,
a restore got 409 in place of 404, and its feed lacked the last event.

**Cause.** [Reads take the creation of the target as the moment of the rename](crashed-rename-serves-stale-refs.md). Those calls took the redirect.

**Fix.** They commit the redirect first, through `Repository.RedirectIfMoved`. The same review found that a read served the frozen refs again if the target was deleted
between its two reads of the logs. It now reads the source once more.

**Test.** `TestOldNameAnswersAlikeBeforeAndAfterItsRedirect`, `TestMovedSourceIsNotServedIfItsTargetIsDeletedDuringTheRead`.

**What failed.** An earlier developer (a model) judged the 409 right. Letting a deletion finish the rename and remove the redirect failed the simulation's precondition check,
in seed 199. It still gets 409 `renamed`, which agrees with the reads, and its repetition removes the redirect.

**Cost.** Only in that state: the call waits for one commit, and a read of the feed writes it.
