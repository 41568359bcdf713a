# A purge deleted an expired ref, and destroyed its commits at once

**Found by** an independent model test of maintenance.

**Symptom.** A branch past its `--expire-after` was still advertised. `purge --all-unreachable` deleted it and pruned its commits, so it could not be restored.

**Cause.** Every collection deleted expired refs, right before its pruning.

**Fix.** A purge, and any run without retention, leave them to the next sweep.

**Test.** `TestPurgeDeletesNoExpiredRef`.

**Cost.** None.
