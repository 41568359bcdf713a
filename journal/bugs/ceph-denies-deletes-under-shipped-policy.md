# Ceph denied every deletion under the shipped policy

**Found by** an independent model test of the operator's tools.

**How it showed.** With the statements of `deploy/iam-policy.json` as a bucket policy on Ceph 16.2, `doctor`, `gc` and `purge` failed with 403.

**Cause.** Ceph checks a batch delete against the bucket's ARN first, and then against each key's.

**Fix.** The statement on objects also names the bucket. On Ceph, `doctor` then passed, and reads, writes and both kinds of deletion outside the prefix were still denied. On MinIO, `doctor` passed and a write there was denied. AWS was not run.

**Cost.** None.

**Test.** `TestCeph/shipped_policy` runs `doctor` and a collection as a user who has only that policy. It fails with the former one.
