# Slow fetches of a large file made a push fail

- **Found by** a model's check of slow clients.
- **Symptom.** 18 slow fetches filled the repository's share of the spool, and a push got 503.
- **Cause.** Each fetch copied an entry above 8 MiB to a temporary file, up to the whole share. One that then streamed the entry also kept its incomplete copy.
- **Fix.** The copy uses only the first half of the spool, as other optional files do. An incomplete one is closed at once.
- **Test.** `TestStalledFetchesOfALargeFileLeaveDiskSpaceToPushes`.
- **Cost.** Streaming starts at half of the spool. A streamed entry fails its fetch if its pack is deleted meanwhile, or is damaged.
- **Not covered.** An entry that must be compressed again, or a computed delta, still holds its temporary file while the client reads.
