# Blocked merge calls wrote events, and starved a merge into another branch

- **Found by:** an independent model test of an agent platform's merges, feeds and webhooks.
- **Symptom:** Agents repeated a `blocked` call with an `observed_slot` from before a fast-forward. Each wrote a push, and a merge into another branch did not
  finish.
- **Cause:** A call was answered without a push only if its ref had not changed since the observed slot.
- **Fix:** It is, unless the slots since then make the request obsolete. The first copy records the slot of that answer.
- **Test:** `TestBlockedCallWithAnEarlierObservedSlotWritesOnlyTheAnswerToItsKey`.
- **Cost:** None.
