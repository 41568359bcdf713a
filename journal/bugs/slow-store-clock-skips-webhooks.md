# A store's clock that was behind the subscription skipped webhooks (partly open)

**Found by** a model's search for decisions that rest on the store's clock alone, and shown by a Go test.

**Symptom.** If the store's clock stepped back to before the first start with `--webhook-url`, sweeps never posted a slot whose first delivery had failed. Earlier slots without a receipt could be skipped with it.

**Cause.** A slot whose timestamp preceded the subscription counted as delivered.

**Fix.** Its `LatestTime` must precede the subscription too. Retention and idempotency keys had the same rule, which is now `Record.GetLatestTime`.

**Open.** A subscription that begins while the store's clock is ahead skips the retries until that time. The subscriber reads the same as one whose own clock is behind.
Starting at the earlier of its clocks was not built: one host that starts with the year 1970 would post the whole history of every repository.
`TestSubscriptionThatBeginsWhileTheStoreClockIsAheadCoversLaterSlots` is expected to fail.

**Test.** `TestSlotThatASlowStoreClockDatesBeforeTheSubscriptionIsDelivered` and `TestEarlierSlotOfAWriterWithAFastClockIsNotDelivered`.

**Cost.** No request. Events from before the subscription can be posted, by as much as their writer's clock was ahead.
