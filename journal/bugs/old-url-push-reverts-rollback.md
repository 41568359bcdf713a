# A stalled push to an old URL reverted a rollback

**Found by** the second tester of changes (a model).

**Symptom.** The body of a push to an old URL stalled. The push was repeated and rolled back, and was applied again when the body
ended. No release had this bug.

**Cause.** `WatchBody` fixes the observed slot only in the log of the requested name, and the new name was observed after the
body.

**Fix.** The search for the new name, whose state fixes the preconditions, starts after one round trip if the body has not ended.

**Test.** `TestPushWithAStalledBodyFollowsARenameWithThePreconditionsOfItsArrival`.

**What failed.** The same tester found that copies of a keyed push got different verdicts under the first version's time limit.
[Its removal](stalled-push-follows-later-rename.md) had already fixed both cases.

**Cost.** One timer per push over HTTP.
