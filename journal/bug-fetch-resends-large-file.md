# After a repack, a fetch sent a whole large file for a small change

- **Found by** the clients tester (a model).
- **Symptom.** One line appended to a file of 65 MiB cost 65 MiB, where git sends a few KiB. A test of each size threshold showed the same from 16 MiB.
- **Cause.** Two. A repack stored the newest version whole and dropped the pushed delta, which a fetch computes again only up to 64 MiB. And the search for delta bases did not descend
  into a tree that had a forward delta, so it missed every blob below that had none.
- **Fix.** A repack keeps the pushed delta of a blob above 16 MiB as a forward delta; the [first attempt](bug-shallow-clones-recompress-large-file.md) kept it in place of the whole entry. The search covers all selected trees.
- **Test.** `TestFileAtEachSizeThresholdIsPushedRepackedAndFetched`, whose sizes above 1 MiB need `TEST_LONG`.
- **Cost.** One more read in each repack.
- **Still open.** A version above 64 MiB without a stored or forward delta is sent whole: that needs a delta encoder which streams. `TestFetchOfWholeLargeVersionSendsDelta` is expected to fail.
