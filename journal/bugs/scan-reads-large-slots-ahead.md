# A scan of the log read 32 slots ahead, whatever their size

- **Found by** a review (a model), by reading. No process was seen to exceed its limit for it.
- **Cause.** The read-ahead counted only slots.
- **Fix.** After each slot, the scan reads ahead only as many of that size as fit in 8 MiB. The first large slots after small ones are still read together; only event pages list the sizes first.
- **Test.** `TestScanReadsFewLargeSlotsAhead`.
- **Cost.** More round trips for a scan of slots above 256 KiB.
