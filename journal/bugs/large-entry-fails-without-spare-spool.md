# A clone of a large file failed during a collection

- **Found by** the eighteenth tester of changes (a model).
- **Symptom.** With half of the spool in use, a clone of a 60 MiB file failed when a collection deleted its pack.
- **Cause.** The fix for slow fetches made entries stream from half of the spool, and a streamed entry could not continue in another pack.
- **First fix.** A whole object continues from another entry of the same length whose prefix has the SHA-256 hash of the written bytes. That missed deltas, and objects that the replacement encodes differently.
- **Fix.** The entry is again copied whenever it fits its repository's share. Beyond half of the spool the copy is revocable: a file that would be refused, such as a push's,
  closes such copies, the oldest first. Only then, or if no copy fits, does the entry stream.
- **Later copy.** One moment without room decided the whole transfer, which must outlast the grace period to meet a collection. After a minute, a streamed entry now copies its rest as soon as that fits, also a delta.
  On a real instance, a slow fetch of 70 MiB took its copy after another had ended, and git indexed the pack.
- **Test.** `TestStreamedEntryIsCopiedOnceDiskSpaceIsFree`, `TestEntrySurvivesAReplacementWithHalfOfTheSpoolInUse`, `TestOnlyARequiredFileRevokesOthers`, `TestStreamedEntrySurvivesReplacements`.
- **Cost.** A revocable or streamed entry is hashed, and its index row is read. A repack revokes nothing, and may wait for a slow client's copy. A later copy that is revoked is read from the store again, at most once a minute.
- **Still open.** With the share used up until the deletion, or a deletion in the first minute, the fetch fails if the streamed entry is a delta or is encoded again, as in 0.2.0. `TestStreamedEntrySurvivesAReplacementThatStoresItAsADelta` is the expected failure.
- **What failed.** Compressing a streamed object again from its content, which any encoding can continue. That test then failed with "share of the temporary disk space is in use":
  the replacement's delta needs its base in a temporary file. A streamed delta cannot continue at all, because its header has fixed the length of instructions that no longer exist.
  Waiting for disk space before the entry starts: two tests hung, because stalled clients and other repositories keep their files for as long as they like. That trades a rare failure for a common wait without a bound.
- **Why a remainder exists.** Git's pack format cannot withdraw a started entry. The rest of a delta exists only in its pack, so the instance must either hold it, which is what it has no room for, or not start it.
