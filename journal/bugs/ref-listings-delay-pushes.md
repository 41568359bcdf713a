# Ref listings on a throttled log delay some requests by seconds (open)

**Found by** the benchmark `watchers`. At 2,000 ref listings a second through 200 instances, some listings and pushes take 5-9 s in every run.

**Cause.** Not traced. The syncs of listings and of pushes share the quota of the log's prefix, with the same priority.

**Tried.** `commitload` got a quota for that prefix. At the benchmark's size and S3's rate, the slowest push took 0.4 s, so the model lacks a part of the real load.
With 50 instances and 500 listings a second, it took 0.9 s at a quota of 700 reads a second, 27 s at 400, and 50 s at 200. That may be another cause of the same symptom.

**Test.** `TestPushesBesideRefListingsOnAThrottledLogTakeUnderFiveSeconds`, an expected failure at the quota of 400.

**Cost.** None, since nothing was changed.
