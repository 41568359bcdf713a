# Moving thousands of tags took quadratic time

- **Found by:** a tester of changes (a model).
- **Symptom:** Moving 10,000 tags to an unrelated history of 200,000 commits took 90 s.
- **Cause:** [Marking rewound tags](feed-marks-fast-forward-forced.md) walked the stored history once per tag.
- **Fix:** Once the separate walks overlap, one walk with a bit mask per commit answers 64 tags. That push takes 5 s.
- **Test:** `TestFindAncestorsDoesNotWalkOncePerQuery`, `TestFindAncestorsAgreesWithGit`.
- **Cost:** The worst case is still tags times commits, divided by 64. A limit on visits would drop marks again.
