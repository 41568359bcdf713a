# Release 0.3.0 could not serve a restored backup from before the upgrade

**Found by** an independent model test of backups.

**How it showed.** The documented way back failed: every repository answered 500.

**Cause.** The restore wrote checkpoints of format version 3 for every log. It did the same with the revocations, so 0.3.0 would also have refused every token.

**Fix.** A log that ends in an earlier format gets no checkpoint, and a key under `restore/logs/` marks it as done. A list of revocations keeps its version.

**Cost.** The first read of such a repository replays its log.

**Test.** `TestRestoreOfAnEarlierFormatWritesNoLaterFormat`.
