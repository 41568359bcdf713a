# A purge collected the source once per fork that the name had held

**Found by.** The growth tester (a model).

**How it showed.** The purge of a name that had been forked and deleted 50 times took 238 s at 30-80 ms per request.

**Cause.** The reads of [the stalled sweeps](reforked-name-stalls-sweeps.md), and an exhaustive collection of the same origin after the release of each source.

**Fix.** Each origin is collected once, after its last release. With both fixes the purge takes 50 s; they were not timed separately.

**Test.** `TestPurgeOfManyForksOfOneNameDoesNotCollectTheSourcePerFork`.

**Notes.** The time is still linear: each source has its own `Unpin` and `ReleaseSource`, and `planPurge` reads per repository.
