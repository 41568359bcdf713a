# A long history of .gitattributes made a complete push fail

- **Found by:** a tester of changes (a model).
- **Symptom:** A push with an unfiltered pointer was rejected for `missing Git LFS objects` if its `.gitattributes` versions exceeded 2 MiB in total.
- **Cause:** The search kept the rules and directories of every commit, and counts every pointer once those exceed 32 MiB.
- **Fix:** At that limit it discards the results of earlier commits, and repeats the current one.
- **Test:** `TestPointerSearchCoversManyVersionsOfTheAttributes`.
- **Cost:** Such a push reads some trees again, within the same 4 GiB.
