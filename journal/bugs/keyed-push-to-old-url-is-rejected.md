# The copy of an applied push to an old URL was rejected

**Found by** the second tester of changes (a model).

**Symptom.** A keyed push to an old URL got `ok`. Its copy reached a cold instance during a store stall of 6 s, and got `ng`. No
release had this bug.

**Cause.** The first [fix for credential helpers](rename-breaks-credential-helper.md) followed a rename only within 5 s of the
push's arrival, so timing decided the verdict.

**Fix.** The [removal of that time limit](stalled-push-follows-later-rename.md). A keyed push that a copy may still follow
gets an unknown outcome, not a rejection.

**Test.** `TestStalledCopyOfAPushToAnOldNameGetsItsVerdict`.

**Cost.** None.
