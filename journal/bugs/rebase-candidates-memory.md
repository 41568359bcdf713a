# The candidates of a rebase exceeded the memory limit

- **Found by:** an independent model test with large inputs.
- **Symptom:** Eight rebases of 1,000 commits took 750 MiB under a limit of 256 MiB if those shared author, time and subject with 10,000 commits of the target.
- **Cause:** Each commit had its own list of all candidates, of which 16 were tried.
- **Fix:** Commits with one identity share one list.
- **Test:** `TestRebaseOfCommitsWithOneIdentityAllocatesLinearly`.
- **Cost:** None.
