# A fetch from a later segment sent edited files whole

- **Found by:** an independent model test of fetches.
- **Symptom:** After the repack of a fork, one-line edits of 150 files took 6 MB, against 13 KB from git.
- **Cause:** A segment whose history continues in another pack has no forward deltas, and a fetch computed new deltas for only 1 MiB of objects.
- **Fix:** That limit no longer applies to a whole entry of which the client has an earlier version, if it is compressible or in such a segment. Forward deltas for later segments would need bases in other packs, which their stored form cannot name.
- **Failed attempt:** The limit was first lifted for every whole entry. An independent model test measured 22 s of CPU instead of 1.2 s for 8 fetches of 12 replaced incompressible files of 7 MB.
- **Cost:** One delta computation for each such file. Identical fetches share a small result, but repeat an attempt that finds no delta for a large file.
- **Test:** `TestFetchFromALaterSegmentSendsEditsAsDeltas`, `TestReplacedIncompressibleFilesAreEncodedOnlyWithinTheLimit`.
