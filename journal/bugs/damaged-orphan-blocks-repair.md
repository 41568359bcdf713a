# The truncated upload of an abandoned push blocked `repair`

**Found by.** The third operator tester (a model).

**How it showed.** `repair --force` exited with 5, "read manifest", and printed no remedy.

**Cause.** `ReadProposals` failed on any unreadable upload.

**Fix.** It omits a damaged upload, like a lost one.

**Test.** `TestReadProposalsOmitsADamagedUpload`, `TestRepairIgnoresTheTruncatedUploadOfAnAbandonedPush`.
