# Collection ran in a copy that had its original's bucket name

**Found by** an independent model test of outages. It is the remainder of [the missing pin](source-ignores-missing-pin.md).

**How it showed.** A replica had a fork, but neither its pin nor the pin's announcement, and was served without `recover`. If the source was collected before the fork, it deleted the fork's packs. MinIO's site replication always keeps the bucket's name, so `location/` did not show the copy.

**Cause.** The bucket recorded only its name and prefix.

**Fix.** An instance creates `location/origin` once, and records its modification time in a second key. A copying tool gives it another time. A store's replication keeps the time, but answers its GET with `x-amz-replication-status: REPLICA`. In both cases collection refuses the whole bucket until `recover` has replaced the key. The endpoint plays no part, so aliases and a failover by DNS are both handled.
Both were run on two MinIO servers, with rclone and with site replication. Ceph and AWS were not.

**Cost.** One GET for each `gc NAME` and each page of a sweep, and two empty keys. A copy of a stopped bucket, also of a store's data directory without its modification times, now needs `recover` under the same name too. So does a bucket whose objects were all rewritten in place. The `recover` of 0.4.0 does not clear that.

**What remains, and why no fix exists.** The store itself loses the pin's slot and its announcement, or a copy keeps the times and has no mark, or was made before this release started. Take an intact bucket A with a replaced pack, and B, which is A with only the first slot of a fork. Collection must delete the pack in A, and must not in B. They differ in one key, under a name that can be anything, and B can arise from A at any time. So every deletion would have to follow a read of every log, which contradicts the rule that an idle repository costs only its bytes. Any further marker of the fork is one more key that B may lack.

**Failed attempt.** I built that read of every log before a deletion of packs. The open test passed. But a collection beside 1,000 idle repositories took 3,050 requests instead of 45, which is 12 million for each collection among 4 million.

**Tests.** `TestCopyUnderTheNameOfItsOriginalIsCollectedOnlyAfterItsRecovery`, `TestOriginalBucketIsCollectedWhateverAStartHasLeftOfItsOrigin`, `TestOnlyTheReplicationStatusReplicaMarksAReplica`. `TestSourceThatIsCollectedBeforeItsUnpinnedForkKeepsItsPacks` is expected to fail.
