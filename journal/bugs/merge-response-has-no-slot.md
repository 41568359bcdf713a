# The response of a merge had no slot

- **Found by:** an independent model test of an agent platform's merges, feeds and webhooks.
- **Symptom:** Its client could state no observed slot, and knew no slot for `restore-ref`.
- **Cause:** The field was missing.
- **Fix:** `slot` is that of the merge's push, or of the state that gave the results. Copies get the same.
- **Test:** `TestEventOfASourceDeletionListsOnlyTheSource`, `TestBlockedCallWithAnEarlierObservedSlotWritesOnlyTheAnswerToItsKey`.
- **Cost:** None.
