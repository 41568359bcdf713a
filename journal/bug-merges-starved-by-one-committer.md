# One committer starved the merges into its branch

- **Found by:** the api tester (a model).
- **Symptom:** Of 300 calls, between 0 and 157 were answered in 50 s.
- **Cause:** Each attempt rebuilt the whole batch, and after 6 s every waiting call built that batch too. Even a small attempt must read the
  new tip, and so takes as many round trips as the committer's whole cycle.
- **Fix:** One call per instance and ref builds at a time. A batch halves after a lost race, and its winner continues with the remaining
  requests. Once the log has rejected three merges in a row because of other pushes, pushes to that ref wait up to 1.5 s. They wait for a
  time and not for the merging instance, so its death blocks nobody.
- **Wrong guess:** That smaller batches were enough. Four of five runs still failed, and a trace showed that batches of 16 lost nearly every
  race too.
- **Test:** `TestBatchesShrinkUntilTheyFitBetweenPushes`, `TestPushesYieldToAMergeThatKeepsLosing`.
- **Cost:** That wait and one sync, after which the push is usually stale.
- **Still open:** One request is one atomic push. If its attempt takes longer than 1.5 s, and longer than every interval between other
  pushes, it starves: `TestRequestThatIsSlowerThanEveryIntervalBetweenPushesIsMerged` is expected to fail. Waiting for it needs a lease,
  which the design excludes. Joining the built chain to the new tip adds a commit that nobody asked for, and breaks the linear history of
  squashes. Splitting a request needs partial outcomes in the log, and so a new format.
