# A Git LFS token from the SSH server of 0.2.0 fails (open)

- **Found by:** the fourth tester of changes (a model).
- **Symptom:** In a mixed fleet, transfers get 401 if SSH reaches an old instance and the batch a new one.
- **Cause:** [A Bearer token of git-lfs is no longer repeated](bug-lfs-duplicate-authorization.md) without a header that 0.2.0 does not
  send.
- **Attempts:** None was built. Recognizing the token by its single repository and short life would bring the duplicate header back for
  ordinary tokens of that form. Upgrading the SSH instances first avoids this cause.
- **Test:** `TestActionRepeatsTheSSHTokenOfThePreviousRelease` is expected to fail.
