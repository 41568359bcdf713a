# A fetch from a later segment sent edited files whole

- **Found by:** an independent model test of fetches.
- **Symptom:** After the repack of a fork, one-line edits of 150 files took 6 MB, against 13 KB from git.
- **Cause:** A segment whose history continues in another pack has no forward deltas, and a fetch computed new deltas for only 1 MiB of objects.
- **Fix:** That limit no longer applies to a whole entry of which the client has an earlier version. Forward deltas for later segments would need bases in other packs, which their stored form cannot name.
- **Cost:** One delta computation for each such file. Identical fetches share it.
- **Test:** `TestFetchFromALaterSegmentSendsEditsAsDeltas`.
