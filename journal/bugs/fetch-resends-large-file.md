# After a repack, a fetch sent a whole large file for a small change

- **Found by** the clients tester (a model).
- **Symptom.** One line appended to a file of 65 MiB cost 65 MiB, where git sends a few KiB. A test of each size threshold showed the same from 16 MiB.
- **Cause.** Two. A repack stored the newest version whole and dropped the pushed delta, which a fetch computes again only up to 64 MiB. And the search for delta bases did not descend
  into a tree that had a forward delta, so it missed every blob below that had none.
- **Fix.** A repack keeps the pushed delta of a blob above 16 MiB as a forward delta; the [first attempt](shallow-clones-recompress-large-file.md) kept it in place of the whole entry. The search covers all selected trees.
- **Test.** `TestFileAtEachSizeThresholdIsPushedRepackedAndFetched`, whose sizes above 1 MiB need `TEST_LONG`.
- **Cost.** One more read in each repack.
- **Without a stored delta,** a version above 64 MiB was still sent whole. A fetch now streams the client's version into a table of block hashes (at most 24 MiB), and
  the new version past that table, as rsync does, up to git's own limit of 512 MiB. An edit costs up to two blocks of 64 to 513 bytes more than in git's delta.
  Each such fetch reads both versions from the store, and the new one twice if they are unrelated.
  With half of the spool in use, a file whose delta exceeded 1 MiB was at first still sent whole, since an entry starts with its size. Now a first pass only measures that delta,
  and a second compresses it, which takes less disk space than the whole file did. With a full spool, a third sends it straight to the client, if both versions are stored whole.
  `TestFetchOfWholeLargeVersionSendsDelta`, `TestBlockDeltaOfRandomEditsIsSmallAndDerivesItsTarget`.
