# Changes of different settings were accepted one at a time

**Found by.** The record tester (a model).

**Symptom.** 300 concurrent protections took 75 s and wrote 36,000 rejected operations.

**Cause.** The state has one slot for all settings, so every change made all pending ones `unverified`.

**Fix.** [The writer of the slot resolves that verdict](bug-ref-creation-starved-by-deletions.md), also against the earlier operations of the same
slot.

**Test.** `TestConcurrentChangesOfDifferentSettingsShareSlots`.
