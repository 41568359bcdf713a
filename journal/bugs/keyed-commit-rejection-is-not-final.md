# A keyed API commit was applied after its 409 or 404

**Found by** an independent model test of the commit path.

**Symptom.** A patch did not match, or a parent's revision did not exist. After the repository had changed, a copy of the request was applied.

**Cause.** Only a rejection by the state machine was recorded. Every other error counted as invalid input, whatever its status.

**Fix.** The status decides: each 404 and 409 is recorded as the verdict of every copy.

**Test.** `TestRejectedCommitStaysRejectedWhenItsParentChanges`.

**Cost.** Two round trips and one slot for a keyed API commit that gets 404 or 409 before its push.
