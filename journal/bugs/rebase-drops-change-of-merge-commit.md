# A rebase lost the changes of a merge commit, and landed unchecked content

- **Found by:** an independent model test of an agent platform's merges, feeds and webhooks.
- **Symptom:** A merge commit that discarded a parent's edit hid that edit from CI, and the rebase put it on the target. Work in a merge commit got
  `up_to_date`, and its branch was deleted.
- **Cause:** Like git, the rebase dropped merge commits, and never compared its result with the source.
- **Fix:** A source with merge commits is a conflict unless the rebased tree equals the merged one, or its commits, applied to the merge base, give its tree.
  The second test is needed where the target has changed or reverted what a skipped commit did. Skipping an applied commit has the same effect if it undoes a
  copied one, so for a ref with required checks the test also runs then, with the skipped commits first.
- **Wrong guess:** That the random histories of `TestRebaseEqualsGitRebase` had ordinary merges. Each discarded its second parent's changes. That test now has
  ordinary ones, and the first test above has the former ones.
- **Missed at first:** With two merge bases the second test started from one of them, and so accepted a merge commit that discarded the other. An independent model test of
  this fix found that. Only the first test applies there now: `TestRebaseWithTwoMergeBasesLosesNoChangeOfAMergeCommit`.
- **Test:** `TestRebaseDropsNoChangeOfAMergeCommit`, `TestRebaseOntoACheckedRefSkipsNoCommitThatUndoesAnother`.
- **Cost:** One more merge for such a source, and rarely a second pass over its commits. Such a source conflicts where `git rebase` silently succeeds.
