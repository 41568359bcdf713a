# `restore-ref` ignored the observed slot if it changed nothing

**Found by** an independent model test of the core, by reading, and then shown by a test.

**Symptom.** Without an idempotency key, the restoration of a ref's current value got 200 although the ref had changed and changed back after the stated slot, or that slot did not exist. With a key the first got 409.

**Cause.** That case answers without a push, and only the push checked the slot. Its verdict for a slot that does not exist was also taken for a value past its retention period.

**Fix.** The stated slot is checked first. The answer without a push requires that neither the ref nor the repository is newer than that slot.

**Test.** `TestRestorationOfTheCurrentValueObeysTheObservedSlot`.

**Cost.** None.

**A related lead stays as it is.** The copy of a keyed merge gets the first one's 400 for its sources. That is [deliberate](applied-merge-is-reported-as-stale.md), since a racing copy could otherwise apply after that answer. The manual now lists it.
