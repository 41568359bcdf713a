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
- **Second fix:** A fork has another log, so no precondition covered it, and a withdrawal there during the last attempt was missed. Each attempt now stores a notice in the repository of every such source,
  and then reads its ref. A push that may discard commits, and the deletion of a repository, list those notices after their commit. For a withdrawn commit they append an empty batch of merges
  to the target's log before they answer. Every release rejects an earlier batch for that, and the next attempt sees the withdrawal. No clock is involved.
- **Third fix:** An independent model test withdrew the source after a rename of the fork. An attempt now follows renames, and a withdrawal also lists the notices of the previous name, in one more listing
  (`TestSourceThatItsForkWithdrawsUnderANewNameIsNotMerged`).
- **Fourth fix:** A second rename, and the expiry of the ref, still fenced nothing. Now whatever takes a ref from a name runs the same step: also collection after it deletes expired refs, and
  a rename between its freeze and the creation of its target, so that whoever finishes an interrupted rename runs it too. An attempt that finds its fork renamed stores its notices under the current name, and reads again
  (`TestSourceThatExpiresDuringTheUploadIsNotMerged`, `TestSourceWhoseForkIsDeletedAfterTwoRenamesIsNotMerged`, `TestAttemptAfterTwoRenamesOfItsForkMergesOnlyAKeptSource`).
  It costs each rename and each batch of expired refs one listing, or two after an earlier rename. A rename costs the running merges from that fork one attempt, and each later attempt one more PUT and read.
- **Wrong guess:** That only a write to the log of every possible target could close it.
- **Rejected too:** A reservation in the fork's log, which saves the listing. It expires by a clock, a repository has only 64, and each merge would write two slots to a repository that its caller may only read.
- **Fifth fix:** A withdrawal whose instance cannot write to the target's log within 10 s gets "outcome unknown", and the fence is the operation `supersede_merges`, which a frozen repository accepts too.
  A review found that the keyed copy of an API commit, and of a merge with `delete_sources`, was then acknowledged without a fence. Every path that reports a withdrawal now runs it
  (`TestWithdrawalThatCannotStopAMergeIsAcknowledgedOnlyByACopyThatDoes`).
- **Still open:** A source lands if collection has deleted the notice of an attempt that is older than the grace period. A repeated `git push` is up to date without a request, and so runs no fence.
  A withdrawal whose instance dies between its slot and the fence gets no answer, but is visible, and stops only the next attempt; a copy with its idempotency key runs the fence.
  `TestSourceWhoseWithdrawalIsKilledAfterItsCommitIsNotMerged` is expected to fail.
- **Failed attempt:** A second fence before the withdrawal's commit. That test still landed the source, because an attempt that starts between that fence and the slot reads the ref unchanged.
- **Failed attempt:** Repeating the fence until the target answers. The source no longer landed, but an outage of the target's log of 2 minutes held the fork's push for those 2 minutes, beyond a proxy's timeout. Its client then leaves without a verdict.
- **Failed attempt:** An intent in the fork, stored before that second fence, for which an attempt waits up to 15 s. A withdrawal that was killed after a delay of 1 s then stopped the merge, after 15 s. After a delay of 20 s the source still landed.
  Every deletion and forced push took 500 ms instead of 300-350 ms at the tests' latency. And an amendment that keeps the source fenced its merge, since the new commits are not stored yet
  (`TestUpdateThatKeepsTheSourceOfAForkCostsNoAttempt` failed), so repeated amendments would starve that merge. Without the 15 s, one killed push would block the merges of its ref for good.
- **Why the rest stays:** Any instance decides a merge's upload from the target's log alone, and the withdrawal from the fork's. A write cannot be in both logs at once. So either the withdrawal waits for the target,
  or the merge for a withdrawal that may be dead, or a timeout leaves a window. Only a write of the merge into the fork's log could end such a withdrawal, and its caller may only read that fork.
- **Kept:** While the target is unavailable, the notice of a killed attempt delays every forced update that lacks its commit by 10 s, until collection deletes it. Skipping a notice whose commit the old value
  already lacked would acknowledge a deletion while the fence of the previous update is still missing.
- **Test:** `TestReplacedSourceIsNotMergedAfterItsReplacement`, `TestDeletedSourceIsNotMerged`, `TestSourceThatItsForkWithdrawsIsNotMerged`,
  `TestSourceThatGetsAnotherCommitIsMerged`, `TestConcurrentSquashOfADeletedSourceIsUpToDate`, `TestSourceThatItsForkDeletesDuringTheUploadIsNotMerged`,
  `TestNoSourceLandsAfterItsForkHasWithdrawnIt`, `TestUpdateThatKeepsTheSourceOfAForkCostsNoAttempt`, `TestNoticeOfAKilledAttemptIsCollected`.
- **Cost:** One sync of each fork per attempt, and each source's name once more in the slot. Release 0.4.0 ignores the new field, and decides such a push as
  before.
  A rejection is [stored for that release's rules](release-reports-new-verdicts-as-damage.md).
  An attempt with sources in other repositories takes one PUT per such source, one DELETE and two round trips more. Each deletion of a ref or repository, and each update that is no proven fast-forward,
  takes one listing and one round trip more. A withdrawal that meets an attempt costs every running merge of that target one attempt.
