# The rejection of a push of two refs read 10 minutes of slots

**Found by.** The fifth tester of changes (a model).

**Symptom.** A push that lost the race for its second ref waited 6.4 s instead of 0.4 s.

**Cause.** [The search for a resend](resent-push-is-rejected.md) ended at the last move of the first ref, which had not moved.

**Fix.** It follows the ref that is stale.

**Test.** `TestStalePushSearchesOnlyUpToItsConflict`.
