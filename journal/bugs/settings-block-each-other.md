# Changes of different settings were accepted one at a time

**Found by.** The record tester (a model).

**Symptom.** 300 concurrent protections took 75 s and wrote 36,000 rejected operations.

**Cause.** The state has one slot for all settings, so every change made all pending ones `unverified`.

**Fix.** [The writer of the slot resolves that verdict](ref-creation-starved-by-deletions.md), also against the earlier operations of the same
slot.

**Test.** `TestConcurrentChangesOfDifferentSettingsShareSlots`.

**Rejected or wrong.** The writer first used the author's check, which allows the same value twice. It then accepted an abandoned change after its
repetition, which superseded the client's next change in 2 of 28 chaos runs. Only a live author resolves that case now, so equal concurrent changes
still take a slot each. `TestWriterResolvesOnlyChangesOfOtherSettings` covers it.
