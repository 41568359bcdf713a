# A keyed API commit read 11 minutes of a busy log

**Found by.** The first tester of changes (a model).

**Symptom.** After 2,500 recent slots and one unrelated deletion, a commit with an unused key took 6.9 s on a cold instance instead of 0.4 s.

**Cause.** [The search for a displaced copy](displaced-key-applies-twice.md) was skipped only for a push whose new value is absent, and each copy
of an API commit has its own.

**Fix.** The copies share their blobs, so an absent one proves the request new. A search that remains reads 192 slots at a time instead of 32.

**Test.** `TestKeyedPushOfANewCommitSearchesNoSlot`.

**Rejected or wrong.** The slot of each ref's last forced update would bound the search exactly, but needs a new format.

**Cost.** A keyed write without a new object, or a stale API commit, still searches if its ref has had 16 keyed updates: up to about 55 round trips,
once per cold instance, at 16 slots a second.
