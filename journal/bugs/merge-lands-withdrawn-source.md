# A pending merge landed a source that had been deleted or replaced (partly open)

- **Found by:** an independent model test of an agent platform's merges, feeds and webhooks.
- **Symptom:** A call at a paused or killed instance landed its commit seconds after the client had deleted the branch or its fork, or had amended the branch
  and merged that.
- **Cause:** Sources were resolved once. Later only a merge of the very same commit counted.
- **Fix:** If a source would change the target, the batch first checks its ref, for a fork in a fresh state. A deleted source refuses the request with 404. One
  that was rewritten, or merged by another call at this or a later commit, refuses it with 409. The refusal is an outcome in the log, so all copies get it. The
  push also names the refs of its local sources, and the log rejects it if one is gone or has moved,
  [unless only by fast-forwards](merge-lands-advanced-and-rewritten-source.md).
- **Rejected:** An update of each source to its own value in the merge's push. Release 0.4.0 takes that for a batch that changes nothing, which rejects the
  concurrent merges into all other branches.
- **Still open:** A fork has another log, so no precondition covers it. A withdrawal there during the last attempt is missed, and any further check would leave
  the same interval before the slot. Only a deletion that also writes to the log of every possible target could close it.
  `TestSourceThatItsForkDeletesDuringTheUploadIsNotMerged` is expected to fail.
- **Test:** `TestReplacedSourceIsNotMergedAfterItsReplacement`, `TestDeletedSourceIsNotMerged`, `TestSourceThatItsForkWithdrawsIsNotMerged`,
  `TestSourceThatGetsAnotherCommitIsMerged`, `TestConcurrentSquashOfADeletedSourceIsUpToDate`.
- **Cost:** One sync of each fork per attempt, and each source's name once more in the slot. Release 0.4.0 ignores the new field, and decides such a push as
  before.
  A rejection is [stored for that release's rules](release-reports-new-verdicts-as-damage.md).
