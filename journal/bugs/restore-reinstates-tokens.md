# A restore reinstated revoked tokens

**Found by.** Known from the manual.

**How it showed.** A token that was revoked after the backup worked again after the restore. The manual said to revoke it again, but nothing lists
such tokens.

**Cause.** The list is in the bucket, so the backup has an older one.

**Fix.** The restore steps copy the list from the former prefix. If that is lost, no copy of the later revocations exists, so the steps replace the
signing key.

**Test.** `TestManualBackupUnderLoadRestoresEveryEarlierPush` runs the manual's commands, with a token that is revoked after the backup.
