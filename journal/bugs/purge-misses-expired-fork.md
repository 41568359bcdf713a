# A purge missed the garbage of an expired fork

**Found by** an independent model test of maintenance.

**Symptom.** A purge of the source exited with 0, while a pack of a fork whose retention had just ended still stored the object.

**Cause.** The fork released its pin in the source while its own packs awaited their grace period. Only that pin leads a purge to the fork.

**Fix.** The last release of a source waits until the name has no unprotected pack of a deleted repository. A collection that deletes the last of those makes a second pass, which releases the pin.

**Rejected.** Deferring the release only while garbage is within its grace period: a crash between the release and the deletion would leave the same gap.

**Test.** `TestPurgeFindsTheGarbageOfAnExpiredFork`.

**Cost.** One more listing of the packs, once per expired fork.
