# A purge of a SHA-1 ID succeeded on a SHA-256 repository

**Found by** an independent model test of maintenance.

**Symptom.** `git hash-object` outside a clone prints a SHA-1 ID. `purge --object` with it exited with 0, and the secret stayed.

**Cause.** An ID that no pack has counts as purged, and nothing compared its length with the object format.

**Fix.** The purge exits with 2 unless the repository, a pack that its name retains or, without any, a relative has that format.

**Test.** `TestPurgeRefusesAnIDOfAnotherObjectFormat`.

**Cost.** None.
