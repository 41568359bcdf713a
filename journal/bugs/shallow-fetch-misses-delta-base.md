# A small shallow fetch can have 1.45 times git's bytes (open)

- **Found by** a comparison with git on 400 random histories with skewed times (by a model), in one command.
- **Symptom.** After a repack, `fetch --depth=1` of three branches gets 5,960 bytes, and git's 4,102. The objects are the same, but two blobs are whole where git sends deltas.
- **Likely cause.** A tip without a sent parent is compared only with the client's commit that is nearest in time. Git searches several commits of the client.
- **Tried.** A longer and an exact walk of the client's history changed nothing. Comparing with the client's first commit brought this case within the limit,
  but is only another guess at one commit, and was not kept: one of the two long comparisons with git did not finish within a timeout of 70 s. A fix needs several candidates for each path.
- **Test.** `TestShallowFetchOfSkewedBranchesStaysWithinTheSizeLimit`, an expected failure.
  [Copying stored entries](fetch-enlarges-stored-entries.md) saves only 26 bytes here. That is 12 below the limit with its allowance of 1 KiB, so the test omits the allowance.
