# A push was rejected as stale although a repair had applied it

**Found by** the simulation, in 1 of 4,000 seeds.

**Cause.** The push's upload was undecided when its window closed, so its author announced it again. But `repair` put the first upload into a replaced slot, for which no digest excludes it.
The second announcement then met the push's own ref. An author already gave an unknown outcome if a reset covered its current upload, but forgot the earlier ones.
The empty slots that `repair` appends before its reset had made such an expiry likely.

**Fix.** If a reset follows the base of an expired upload, a later rejection becomes an unknown outcome.

**Rejected.** Excluding uploads from a replaced slot by the digest. That describes only one of the two histories, so an acknowledged push of the other could be dropped.

**Test.** `TestPushWhoseExpiredUploadARepairMayHaveAppliedIsNotRejected`.

**Cost.** Such a client gets an error where the rejection may have been right.
