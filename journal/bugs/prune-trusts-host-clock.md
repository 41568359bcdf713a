# One snapshot from a host with a wrong clock made `prune` remove the others

**Found by** an independent model test of backups, by reading.

**How it showed.** If the latest snapshot came from a host whose clock was ahead by more than the period, `prune --keep-within` removed every earlier one. A snapshot from a host that was behind was removed too early. Such a host works otherwise, because signatures follow the store's clock.

**Cause.** `create` dated the record by the system clock.

**Fix.** It uses the clock of the backup's store, as every other period in packlog follows its store. A snapshot of 0.4.0 keeps its time, so `prune` is safe once this release has written the latest one.

**Rejected.** The modification times of the records: a copy of the backup has new ones, and `--keep-daily` would then keep one snapshot.

**Cost.** None.

**Test.** `TestPruneKeepsTheRecentSnapshotsAfterOneOfAHostWithAWrongClock`.
