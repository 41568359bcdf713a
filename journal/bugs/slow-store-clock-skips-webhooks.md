# A store's clock that was behind the subscription skipped webhooks (partly open)

**Found by** a model's search for decisions that rest on the store's clock alone, and shown by a Go test.

**Symptom.** If the store's clock stepped back to before the first start with `--webhook-url`, sweeps never posted a slot whose first delivery had failed. Earlier slots without a receipt could be skipped with it.

**Cause.** A slot whose timestamp preceded the subscription counted as delivered.

**Fix.** Its `LatestTime` must precede the subscription too. Retention and idempotency keys had the same rule, which is now `Record.GetLatestTime`.

**A subscription that began while the store's clock was ahead** skipped the retries until that time. Starting at the earlier clock was not built: one host with the year 1970 would post the whole history of every repository.
The subscriber now stores its own time in a second key, which 0.4.0 ignores. A start or a catch-up that finds the subscription in the future, by both of its clocks, replaces its time with that one.
A `webhook disable` between that read and write is undone, once per such fault, and must be repeated.

**Open.** No process reads the subscription between the correction and its wrong time, and the slot's writer has not seen the fast clock.
The stored keys and all clocks then equal those of a subscriber whose own clock was behind, and whose earlier slots must not be posted.
`TestSubscriptionOfAFastStoreClockThatIsFirstReadAfterItsStartCoversLaterSlots` is expected to fail.

**Test.** `TestSubscriptionThatBeginsWhileTheStoreClockIsAheadCoversLaterSlots`, `TestSubscriberWithASlowClockDeliversNoEarlierSlot`, `TestSlotThatASlowStoreClockDatesBeforeTheSubscriptionIsDelivered` and `TestEarlierSlotOfAWriterWithAFastClockIsNotDelivered`.

**Cost.** No request while the clocks agree. Otherwise one more PUT at the subscription, and one more GET for each read of one that is in the future. Events from before the subscription can be posted, by as much as their writer's clock was ahead.
