# Repeated purges left thousands of due markers

- **Found by** a model, once: a bucket had 12,500, and each `gc NAME` lists all of `due/`.
- **Cause.** Each purge wrote one or two markers with a random nonce for every related repository, and they stay for an hour.
- **Fix.** The purges of one minute share a marker.
- **Test.** `TestRepeatedPurgesLeaveOneMarkerPerMinuteAndRepository`, which also shows that sweeps delete them.
- **Not changed.** `gc NAME` still sends one LIST per 1,000 markers of the bucket, because they sort by time. Its result does not depend on their number.
