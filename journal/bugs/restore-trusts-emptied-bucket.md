# A restore took an emptied bucket for one without revocations

**Found by** an independent model test of backups.

**How it showed.** A token that was revoked after the last snapshot worked again, without a warning.

**Cause.** Any answer of the source counted as its current list.

**Fix.** The restore warns if the source lacks an entry that a snapshot took from it, has neither a list nor a log, or holds another restore, such as this one.

**Cost.** Up to three requests. A bucket that never had a repository or a revocation gets the warning too.

**Test.** `TestRestoreWarnsIfTheOriginalBucketHasLostItsRevocations`.
