# One committer starved the merges into its branch

- **Found by:** the api tester (a model).
- **Symptom:** Of 300 calls, between 0 and 157 were answered in 50 s.
- **Cause:** Each attempt rebuilt the whole batch, which took longer than a commit. After 6 s every waiting call built that batch too, which
  slowed all of them.
- **Fix:** One call per instance and ref builds at a time. A batch halves after a lost race and doubles after a won one, and a retry starts
  from the state that showed the loss.
- **Wrong guess:** That this was enough: 240 of 300 calls were answered, since each small batch won only one race in several. The winner
  now continues with the remaining requests at once, while the committer is still reading the new tip.
- **Test:** `TestBatchesShrinkUntilTheyFitBetweenPushes`.
- **Still open:** One request is one atomic push, so it starves while every interval between other pushes is shorter than its own attempt:
  `TestRequestThatIsSlowerThanEveryIntervalBetweenPushesIsMerged` is expected to fail. Making pushes wait needs a lease, which the design
  excludes. Joining the built chain to the new tip adds a commit that nobody asked for, and breaks the linear history of squashes. Splitting
  a request needs partial outcomes in the log, and so a new format.
