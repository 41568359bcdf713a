# A damaged list of tips on MinIO stalled clones

**Found by** the fleet tester (a model).

**Symptom.** Each clone that accepted a URL waited for 60 s.

**Cause.** The read of the `.tips` key was retried for the whole retry period. On any store, its error also ended the search, so no new pack was written.

**Fix.** The read ends after about a second of isolated failures. The search skips that pack and counts the clone as demand. Skipped packs are identified by key,
since the replacement may have the same checksum.

**Test.** `TestPackWithDamagedTipsIsSkippedAndReplaced`.

**Cost.** On MinIO each such clone may still wait that second until the pack expires.
