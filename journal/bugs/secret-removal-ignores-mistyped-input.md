# Two steps of a secret's removal succeeded for mistyped input

**Found by** an independent model test of the operator's tools, as leads.

**How it showed.** `purge --object A --object ""`, as after a failed `git hash-object`, purged only `A`. `backup prune` exited with 0 for a mistyped prefix.

**Cause.** The flag parser drops an empty element of a list. A prune of no snapshot counted as done.

**Fix.** The first exits with 2, and the second with 3.

**Cost.** A scheduled prune fails until the first snapshot exists.

**Tests.** `TestPurgeRefusesAnEmptyObjectID`, `TestPruneOfAPrefixWithoutASnapshotFails`.
