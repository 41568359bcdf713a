# A clone of a large file failed during a collection

- **Found by** the eighteenth tester of changes (a model).
- **Symptom.** With half of the spool in use, a clone of a 60 MiB file failed when a collection deleted its pack.
- **Cause.** The fix for slow fetches made entries stream from half of the spool, and a streamed entry could not continue in another pack.
- **Fix.** A whole object continues from another entry of the same length whose prefix has the SHA-256 hash of the written bytes.
- **Test.** `TestStreamedEntrySurvivesReplacements`.
- **Cost.** A streamed entry is hashed, and its index row is read. After a replacement its prefix is read again.
- **Not covered.** The fetch still fails if the streamed entry is a delta, or if the replacement encodes the object differently. `TestStreamedEntrySurvivesAReplacementThatStoresItAsADelta` is the expected failure of the second case.
