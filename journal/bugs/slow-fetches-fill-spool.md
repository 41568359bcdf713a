# Slow fetches of a large file made a push fail

- **Found by** a model's check of slow clients.
- **Symptom.** 18 slow fetches filled the repository's share of the spool, and a push got 503.
- **Cause.** Each fetch copied an entry above 8 MiB to a temporary file, up to the whole share. One that then streamed the entry also kept its incomplete copy.
- **Fix.** The copy uses only the first half of the spool, as other optional files do. An incomplete one is closed at once.
- **Test.** `TestStalledFetchesOfALargeFileLeaveDiskSpaceToPushes`.
- **What failed.** Streaming from half of the spool made fetches fail during a collection. Copies beyond that half are now [revocable](large-entry-fails-without-spare-spool.md).
- **Not covered.** An entry that must be compressed again, or a computed delta, still holds its temporary file while the client reads, within its repository's share.
  That takes no memory: 80 slow fetches of each kind, of a 40 MiB file, peaked at 139 and 153 of 256 MiB.
