# 0.2.0 refused the new token for Git LFS

**Found by.** The second tester of changes (a model).

**How it showed.** In a rolling upgrade, SSH pushes with Git LFS files failed with 401.

**Cause.** The [limit on that token](ssh-lfs-token-source-address.md) first used two new claims, and 0.2.0 refuses unknown ones.

**Fix.** The limit is in `iss`, which 0.2.0 accepts and ignores. So it is enforced once every instance is upgraded.

**Test.** `TestFormat2AcceptsTheLFSTokenThatSSHIssues`.
