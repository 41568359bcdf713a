# A step of the store's clock let a keyed merge apply twice

**Found by** an independent model test of clocks.

**Symptom.** A keyed merge ran while the store's clock was 2 hours behind, and was rolled back. After the correction, `gc` deleted its first copy, and the next copy undid the rollback.

**Cause.** The hour of a first copy, its claims and its deletions counted from their modification times.

**Fix.** A writer that has seen a time over 30 s ahead of the store's first stores it in the name of a marker, which sorts before those keys.
Collection adds the difference to the keys from within an hour of the marker, unless its time is still in the future.
An instance also does not count a [forward step that it has seen](clock-step-ends-idempotency-key.md). Release 0.4.0 ignores the marker, and deletes the keys as before.

**A regression of that fix,** found by an independent model test: the marker's name held only the minute, so all keyed merges of a repository wrote one key.
With the profile `r2` and an instance 2 minutes ahead, 200 concurrent merges took 54 s instead of 3 s. The name now also holds the request's ID, and collection combines the markers of each minute.

**Rejected without an attempt.** A field in the first copy would cost one GET for every keyed merge, and would not cover the other keys.

**A collector that starts during the fault** has seen no step, and reads the same as one whose own clock is behind, which must delete the keys. It still deleted them after the first fix, as a cluster showed.
Neither needs to delete them at once. A process under an hour old that finds keys expired only by the store's clock now stores a second kind of marker, and they are deleted once that is an hour old by the same clock.
A first version did so in older processes too, which kept claims for two hours, although those have seen every step that matters.

**A second forward step** of an hour, between two such collectors, still deleted the keys. Format 4 [keeps them in the log](../merge-keys.md), where a key expires only by both the store's clock and the host's. Both kinds of marker are gone.

**Test.** `TestCollectorsThatStartAfterTwoForwardStepsOfTheStoreClockKeepTheKey`, `TestCollectorThatStartsWhileTheStoreClockIsAheadKeepsTheKey`, `TestKeyLastsAnHourIfTheStoreClockWasBehind` and `TestInstanceThatHasSeenAForwardStepOfTheStoreClockKeepsTheKeyForAnHour`.
