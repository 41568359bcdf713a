# A deepening after `--shallow-since` or `--shallow-exclude` failed in the client

- **Found by** the review of the data path (a model).
- **Symptom.** `error in object: unshallow`. The server of C git causes the same failure.
- **Cause.** A merge with one excluded parent becomes shallow, so the pack omits its other parents too. The boundary commits behind those were still
  announced. The client recorded them without having them, and failed when a later response unshallowed one.
- **Fix.** Only the boundary commits that the tips or the unshallowed commits reach are announced. The pack is unchanged.
  A client that has such a commit through another ref keeps its history, where git's server truncates it. A clone that already holds such an entry needs `git prune` once.
- **What failed.** The same fix was undone once, because clients then differed from git's in 9 random histories. That comparison required git's defect.
  It now removes those lines from git's response, by `git rev-list`, and still requires equal clients.
- **Test.** `TestUnshallowAfterExclusionOfOneMergeParent`.
