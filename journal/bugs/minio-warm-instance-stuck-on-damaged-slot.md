# On MinIO, a warm instance did not skip a damaged slot that a checkpoint covered

**Found by** a tester of the fixes (a model). That instance answered 503 after 10 s, while cold ones served the repository.

**Cause.** A reader used a checkpoint that saves fewer than three slots only after a checksum failure. MinIO answers with a server error instead of damaged bytes.

**Fix.** After every fourth server error of a slot's read, the reader applies the newest checkpoint in the background. The read is retried as before, until it succeeds or the checkpoint has replaced it.

**Test.** `TestWarmReaderSkipsAnUnreadableSlotThatACheckpointCovers`, `TestReaderRetriesATemporarilyUnreadableSlotWithoutACheckpoint`.

**Cost.** While reads of slots get server errors, one LIST in flight per repository.
