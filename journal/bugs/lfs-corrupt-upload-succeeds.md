# A push succeeded without its damaged Git LFS object

- **Found by:** the push tester (a model).
- **Symptom:** With one bit of an object flipped, `git push` exited with 0 and moved the branch, and every clone then failed.
- **Cause:** The server answered a SHA-256 mismatch with 422. git-lfs takes that status for a refused `Content-Type`: it prints a hint, does
  not retry, skips `verify` and reports no error.
- **Fix:** The status is 400, after which git-lfs retries and then fails. Its transfer queue reports every other status of an upload, and
  every error of a batch. It would also ignore a 422 from `verify`, so that endpoint answers 400 too.
- **Test:** `TestPushOfADamagedLFSObjectFails`. `TestLFSVerifiesContentAndIsolatesRepositories` had pinned the wrong status.
