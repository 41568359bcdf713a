# An instance that only read kept serving a detached slot

**Found by** the ninth tester of changes (a model). A polled instance omitted a push that had reused a lost slot's number.

**Cause.** Only writers checked whether a slot is [detached](lost-slots-under-busy-instance.md).

**Fix.** A reader checks that in the background when it renews the evidence of its last slot, or if a listing does not show the slots before it. Until then it can answer from the lost history.

**What remains.** `TestFirstReadAfterASilentLossShowsALaterPush` is expected to fail. It applies to the advertisement of a push, the later polls of an event stream, and reads of a paced or throttled log.
Otherwise a fetch's ref listing or an API read requests the last slot beside its probe, for one more GET of 128 bytes (`TestRefListingOfAQuietLogDetectsASilentLoss`, `TestReadOfAQuietLogDetectsASilentLoss`).

**Attempts.** Each made the expected failure pass, and was run in virtual time.

| The last slot is read | Result |
|---|---|
| Beside every probe | `commitload` does not recover from an overload with serial listings: p99 of the tail is 54.6 round trips, from 6.1, limit 10. A throttled reader sends 37 GETs, limit 24. The burst costs $33.6 per million pushes, from $32.8, limit $33. `burstmodel` passes. |
| Beside every probe of a quiet log | The burst costs $32.94 to $33.00, and fails at random. |
| The same, but only when a caller waits, and not for a push | The burst passes. Settling takes 40 GETs and pruning 38, limit 35, and maintenance answers no client. |

The hash chain does not help: until the new history is longer than the lost one, the probe finds no slot, and so no hash. Only a second request can show the loss.
The capabilities of protocol v2 list no ref and no longer send it. That pays for the ref listings of a busy log: `burst-clones` sends 1,700 such reads, against 3,000 in the model before.

**Later fix.** With the profiles whose store skips syncs by default, the last slot is read beside every probe of a sync. That was [then extended](checks-for-lost-writes-had-exceptions.md) to every store that may lose writes, and the test passes.

**Test.** `TestPolledReaderDetectsThatItsLastSlotIsDetached`.

**Cost.** At most 2 GETs, once the log is idle.
