# A clone of a large file failed during a collection

- **Found by** the eighteenth tester of changes (a model).
- **Symptom.** With half of the spool in use, a clone of a 60 MiB file failed when a collection deleted its pack.
- **Cause.** The fix for slow fetches made entries stream from half of the spool, and a streamed entry could not continue in another pack.
- **First fix.** A whole object continues from another entry of the same length whose prefix has the SHA-256 hash of the written bytes. That missed deltas, and objects that the replacement encodes differently.
- **Fix.** The entry is again copied whenever it fits its repository's share. Beyond half of the spool the copy is revocable: a file that would be refused, such as a push's,
  closes such copies, the oldest first. Only then, or if no copy fits, does the entry stream.
- **Test.** `TestEntrySurvivesAReplacementWithHalfOfTheSpoolInUse`, `TestOnlyARequiredFileRevokesOthers`, `TestStreamedEntrySurvivesReplacements`.
- **Cost.** A revocable or streamed entry is hashed, and its index row is read. A repack revokes nothing, and may wait for a slow client's copy.
- **Still open.** With the share used up, the fetch fails if the streamed entry is a delta or is encoded again, as in 0.2.0. `TestStreamedEntrySurvivesAReplacementThatStoresItAsADelta` is the expected failure.
- **What failed.** Compressing a streamed object again from its content, which any encoding can continue. That test then failed with "share of the temporary disk space is in use":
  the replacement's delta needs its base in a temporary file. A streamed delta cannot continue at all, because its header has fixed the length of instructions that no longer exist.
