# A copy applied again once 64 other writes had displaced its key

**Found by.** The known tester (a model).

**Symptom.** Seconds after the first, a copy of a keyed deletion deleted a later repository. Renames and settings did the same. The new test showed it
for creations, forks and rolled-back pushes too.

**Cause.** The state keeps 64 receipts of each kind and 16 fingerprints per ref, and nothing looked further. HAProxy gives every small write a key, so
those can pass within a second.

**Fix.** The state yields a horizon: the last slot that may hold a forgotten copy. Before a keyed write is uploaded, and after each keyed rejection,
its author searches backward from there to the key's lifetime. The preconditions are fixed at or before the searched state, so a later copy causes a
rejection. An index in memory holds the IDs of the slots that the instance has read. A push can apply twice only after a forced update or a deletion,
and only if its new value is already stored, which rules out most searches. Neither the format nor a rule changed.

**Test.** `TestDisplacedCopyIsNeitherAppliedNorRejected` covers 17 sequences, each with a paused, an outdated, a cold and a warm instance.
`TestDisplacedKeyLastsForItsLifetimeEvenIfItsSlotIsUnreadable` covers a failed search.

**Rejected or wrong.** Receipts that expire by age would put 12 MB into each checkpoint. One object per key would double the writes.

**Cost.** 8 bytes of memory per keyed write for 11 minutes. A search reads 32 slots per round trip, so a cold instance needs up to about 300 round
trips, once, on a log with 16 slots a second (computed, not measured). Above 16,384 refs, a keyed push waits for the block of its ref before the
upload.
