# A stalled push followed a later rename and undid a rollback

**Found by** the chaos test, in 3 of 12 runs by another developer (a model).

**Symptom.** A push stalled in its upload. Its client repeated it, rolled it back and renamed the repository, all within 4 s. The
stalled push was then applied under the new name. No release had this bug.

**Cause.** The first [fix for credential helpers](rename-breaks-credential-helper.md) followed any rename that it found within
5 s of the push's arrival, with new preconditions. I had taken a time limit for a proof of order.

**Fix.** A push follows only a redirect that is at or before the first head that it observes. A push with an idempotency key that
does not follow gets an unknown outcome, since a later copy may.

**Test.** `TestStalledPushDoesNotFollowALaterRename`.

**Cost.** One goroutine per push over HTTP, and no store request.
