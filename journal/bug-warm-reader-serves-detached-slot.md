# An instance that only read kept serving a detached slot

**Found by** the ninth tester of changes (a model). A polled instance omitted a push that had reused a lost slot's number.

**Cause.** Only writers checked whether a slot is [detached](bug-lost-slots-under-busy-instance.md).

**Fix.** A reader checks that in the background when it renews the evidence of its last slot, or if a listing does not show the slots before it. Until then it can answer from the lost history.

**What remains.** `TestFirstReadAfterASilentLossShowsALaterPush` is expected to fail. A read of the last slot beside every probe would fix it, and double the
requests of a warm read. That was not built.

**Test.** `TestPolledReaderDetectsThatItsLastSlotIsDetached`.

**Cost.** At most 2 GETs, once the log is idle.
