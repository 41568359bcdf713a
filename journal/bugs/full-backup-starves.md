# `backup create --full` never ended beside a schedule

**Found by** an independent model test of backups.

**How it showed.** Each attempt lost the race for its number to a scheduled snapshot, and left one more copy of the bucket. `--rescan` and a long `--recopy` starved too.

**Cause.** An attempt's blobs have its number as their generation, so none of its work outlasted a lost race.

**Fix.** The long part now writes nothing: it compares every log and hashes every blob, and finds the repositories to capture. If the attempt with those loses, the next only records them in the index. Every later `create` then has the same work, and cannot overtake.
`--full` thus keeps intact blobs, also those that the bucket has lost meanwhile; before, it dropped them. Any `create` now rebuilds a shard whose segment is lost.

**Wrong guesses.** Reusing the blobs of a lost attempt is unsafe, because a prune may delete them at any later time. A generation in the future would keep purged secrets from a prune. Overwriting blobs in place could store one again after a prune. None was built.

**Cost.** `--full` reads the backup instead of writing it again, so it no longer applies a changed encryption setting to old objects. Scheduled snapshots wait for the recorded copies.

**Test.** `TestForcedCreateEndsBesideScheduledSnapshotsAndPrunes`, `TestFullCreateKeepsTheFilesThatOnlyTheBackupHas`, `TestLostIndexSegmentIsRebuiltByAnyCreate`.
