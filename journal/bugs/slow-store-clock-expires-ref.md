# A branch expired seconds after an update, because the store's clock had been behind

**Found by** an independent model test of clocks.

**Symptom.** A rule let branches expire after a day. One was updated while the store's clock was two days behind, and the first collection after the correction deleted it. It could be restored.

**Cause.** A ref has the timestamp of its slot. Only [retention](slow-clock-ends-retention.md) read the later time that the writer's own clock adds to such a slot.

**Fix.** For a ref that seems expired, collection reads the slot of its last update, and counts from that later time. The next due marker uses the same time.

**Limit.** A ref whose last update is the repository's creation, fork, rename or restore keeps its own timestamp, since that slot may be much younger than the update.

**Test.** `TestSlowStoreClockDuringAnUpdateDoesNotExpireItsRef`.

**Cost.** One GET for each slot with an expired ref. A host whose clock is ahead by less than the lifetime delays the expiry of its updates by that much.
