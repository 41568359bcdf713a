# A restored pin without a fork was never released

**Found by.** A tester of changes (a model).

**How it showed.** 90 days after a source's deletion, its content was still stored.

**Cause.** The backup had copied the holder's log several slots before the fork. One fence cannot raise the floor past its own slot, and the pin was
not checked again.

**Fix.** Collection writes fences until the floor has passed the fork's slot.

**Test.** `TestPinWhoseHolderSlotIsPastTheHoldersLogIsReleased`.

**Notes.** Cost: one slot for each that the backup lacks in that log.
