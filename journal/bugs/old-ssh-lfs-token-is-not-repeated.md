# A Git LFS token from the SSH server of 0.2.0 failed

- **Found by:** the fourth tester of changes (a model).
- **Symptom:** In a mixed fleet, transfers got 401 if SSH reached an old instance and the batch a new one.
- **Cause:** [A Bearer token of git-lfs was no longer repeated](lfs-duplicate-authorization.md) without a header that 0.2.0 does not send.
- **Fix:** The token itself decides. `Authorization` is repeated for a token that is marked as issued over SSH, and for a short-lived one for one
  repository that 0.2.0 signed. Later releases sign a `jti` of another length, so their ordinary tokens of that form never get the duplicate header.
- **Test:** `TestGitLFSGetsAnAuthorizationHeaderOnlyForAnSSHToken`.
