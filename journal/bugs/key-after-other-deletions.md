# A copy was told that its refs had changed, although they had not

**Found by.** The record tester (a model).

**Symptom.** After 600 unrelated deletions, the copy of a push that deleted a ref got an unknown outcome.

**Cause.** `KeepsEffect` took the verdict `unverified` for a change. It did the same after a change of any other setting.

**Fix.** The replay resolves that verdict from the slots, as a first copy does.

**Test.** `TestDisplacedCopySucceedsWhileItsEffectHolds`.

**Cost.** Such a copy reads the slots since its first.
