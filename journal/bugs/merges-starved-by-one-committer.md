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
- **Second fix:** One request is one atomic push, and still starved if its attempt took longer than 1.5 s. After a request's third loss, pushes now
  wait as long as it has been losing, at most a minute, and stop waiting once it is decided. Joining the built chain to the new tip was
  rejected, because it adds a commit that nobody asked for, and splitting a request needs a new format.
- **Test:** `TestBatchesShrinkUntilTheyFitBetweenPushes`, `TestPushesYieldToAMergeThatKeepsLosing`,
  `TestRequestThatIsSlowerThanEveryIntervalBetweenPushesIsMerged`, `TestPushesYieldOnlyToARequestThatIsStillLosing`.
- **Cost:** That wait and a sync per 1.5 s, after which the push is usually stale. If the call has ended, pushes wait once in vain.
