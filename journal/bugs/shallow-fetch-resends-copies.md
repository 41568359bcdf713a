# A shallow fetch resent copied files

- **Found by:** an independent model test of fetches.
- **Symptom:** `git fetch --depth=1` of a copied directory had 4.6 MB, against 326 bytes from git.
- **Cause:** Only the changed directories of the client were searched. [That decision](../client-objects.md) assumed that git does the same, but git subtracts the whole trees of a shallow client.
- **Fix:** So does an unfiltered shallow fetch that would send more than 16 KiB of blobs.
- **Cost:** Such a fetch reads every directory of up to 64 commits of the client. That took 356 ms at 200,000 files when every fetch did it; it was not measured again.
- **Test:** `TestShallowFetchOmitsCopiesOfUnchangedFiles`.
