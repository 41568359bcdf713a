# `backup create` missed changes that left no marker (partly open)

**Found by** a developer (a model), for changes by earlier releases; and by the seeded test of chained incidents, for lost uploads.

**How it showed.** If the store lost the upload of a push before the next snapshot, `create` exited with 0, and no snapshot had that push or named the repository. The same held, for good, if a release before 0.4.0 pushed and collected between two snapshots.

**Cause.** An upload or a head marker is the only sign of a change, and an idle repository costs no request.

**Fix.** Each snapshot lists one more page of `log/` for each shard, from a cursor in the index, and captures each repository that has a later slot. A bucket with up to 1,000 keys there is covered by every snapshot. At 100 slots per repository, a rotation takes about 410 snapshots, or 34 hours, whatever the size of the bucket.

**What remains.** Until the rotation reaches it, snapshots of a larger bucket omit such a change. It leaves no key outside its own log, so finding it at once means reading or listing every log in every snapshot: $13,800 a month and 14 minutes for 4 million repositories ([the options](../backup.md)), against the promise that an idle repository costs no request. `--rescan` does that on demand.

**Failed attempt.** I removed the limit of one page, so that each snapshot lists all of `log/`. The open test passed, and `TestCostOfASnapshotFollowsTheChanges` failed: with 20,000 unchanged repositories of only three slots, a snapshot took 97 listings instead of 39. That grows with every slot that was ever written, to 408,000 listings for 4 million repositories.

**Why no fix exists.** Take a bucket A of idle repositories, and B, which is A with one more slot in one log and no other new key. A lost upload, an earlier release and another program can each produce B, and any further marker of a change is one more key that they may lack. A snapshot that does not read that slot's key, or list its range, gets the same answers in both, and so omits the change in B. The log can be any, so a complete snapshot must cover every log also in A. That contradicts the rule that an idle repository costs only its bytes. The rotation is the trade between the two: it bounds the delay with a fixed number of requests.

**Wrong guess.** I first captured every repository whose newest slot differed. For a lost last slot without a checkpoint, that would drop the push from the backup too.

**Cost.** One LIST per 4,096 repositories and snapshot: $42 a month for 4 million.

**Test.** `TestChangeWithoutAMarkerIsFoundInASmallBucket`, `TestPushWhoseUploadIsLostBeforeASnapshotIsReported`, `TestChangesWithoutAMarkerAreFoundWithinOneRotation`. `TestNextSnapshotOfALargeBucketHasEveryChangeWithoutAMarker` is expected to fail.
