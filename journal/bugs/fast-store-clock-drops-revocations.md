# A step of the store's clock dropped revocations and their keys

**Found by** an independent model test of clocks. A search for the same mistake found the keys.

**Symptom.** A revoked token got 200 again after another subject had been revoked while the store's clock was 2 days ahead.
In a Go test, the copy of a keyed revocation applied again after a forward step or a correction of that clock.

**Cause.** Each revision dropped the entries and receipts that had expired by the store's clock alone.

**Fix.** It drops them only if they have also expired by the writer's system clock. A receipt stores that clock's time if it is ahead of the store's.
[Retention](fast-store-clock-ends-retention.md) cannot use this rule, since operators rely on its deletions. An expired entry that stays revokes nothing.

**Unchanged.** A revocation through the API while the store's clock is behind [misses the tokens](revocation-misses-token-of-fast-clock.md) of issuers with the right time.
The [TTL](slow-store-clock-shortens-revocation.md) of such a revocation has its own entry.

**Test.** `TestRevocationEntryIsDroppedOnlyAfterItsExpiryByBothClocks` and `TestKeyOfARevocationLastsItsLifetimeAcrossAStepOfTheStoreClock`.

**Cost.** No request. A host whose clock is behind keeps expired entries and receipts for that much longer, until another host revokes something. It treats a reused key as a copy for as long.
