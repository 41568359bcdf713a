# A repack never ended after a change to a file of 8 to 16 MiB

- **Found by** the fetch tester and the stress tester (models).
- **Symptom.** The repack used one core for ever, kept the only permit for large repacks, and ignored SIGTERM. `gc` and a purge hung too.
- **Cause.** Forward deltas read blobs of up to 16 MiB from the new pack, a local `blockcache.File`. A blob above 8 MiB is streamed. A local file has no
  blocks, so `visitBlocks` visited nothing, and `spanReader.ReadAt` repeated a read of 0 bytes without checking its context.
- **Fix.** `visitBlocks` reads a local file directly, which also corrects `AppendParts`. A stream checks its context before each part.
- **First attempt.** With only that, the repack panicked at the end of the first chunk: the stream unpinned chunks, which a local file does not have.
- **Tests.** `TestForwardDeltaOfStreamedBlob` timed out without the fix. `TestLocalFileSupportsEveryKindOfRead` covers the other kinds of read.
- **Cost.** None.
