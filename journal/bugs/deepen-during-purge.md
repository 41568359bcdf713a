# A shallow fetch failed while another branch was purged

- **Found by** the fetch tester (a model).
- **Symptom.** `git fetch --depth=10` of an intact branch got "the server could not read the repository".
- **Cause.** The commit walk reads ahead the parents of each `have`, which were purged, and the shallow update was the only walk outside `retryAfterPruning`.
  `--unshallow` on cached state also promised the parents of a purged commit.
- **Fix.** The shallow update is retried on fresh state, and `--unshallow` starts from fresh state. Dropping a commit after its `unshallow` line was sent would corrupt the client,
  so an `--unshallow` still fails if its own shallow commit is purged during the request.
- **Test.** `TestShallowFetchSurvivesPurgeOfAnotherBranch`.
- **Cost.** One round trip for an `--unshallow` that follows no tags.
