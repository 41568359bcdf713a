# Collection deleted the packs of a restored fork

**Found by** an independent model test of backups.

**How it showed.** A snapshot could not read a source's log, and kept its state from before a fork. Every command reported the fork as intact. Six hours after the restore it could not be cloned.

**Cause.** The restore wrote the fork's own copies under the keys of the source, whose log had no pin for them.

**Fix.** The restore writes a link for each pin that the snapshot lacks. It decides that from the two captured states, so it also protects the forks in snapshots of 0.4.0.
It then appends fences to the outdated log, past the slots in those keys. Their bytes depend only on the snapshot, so concurrent workers agree.

**Wrong guesses.** Links alone would keep the packs. But collection takes an upload from beyond the end of a log for the sign of a copy, and would ask for `recover`.

**Cost.** A restore reads each source's manifest once more, through a cache of 64 MiB.

**Test.** `TestForkOfADamagedSourceIsRestoredWholeAndOutlastsCollection`, `TestLostBundleCostsNeitherTheCurrentStateNorAFork`.
