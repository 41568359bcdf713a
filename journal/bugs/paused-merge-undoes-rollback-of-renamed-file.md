# A delayed merge undid the rollback of a file that its source had renamed

- **Found by** a tester of changes (a model), who read the [comparison of paths](paused-merge-undoes-rollback-of-rebased-source.md). It is a regression of [the narrower refusals](stall-check-refuses-valid-writes.md).
- **Symptom.** A source's new file was cherry-picked or squashed, the branch was rolled back, and the source renamed the file. A delayed merge brought it back under the new path. Only Go tests showed it.
- **Cause.** The diff from the merge base to the source lacks a path that one commit added and a later one renamed.
- **Fix.** The paths of each unmerged commit of the sources are compared too, except those of merge commits.
- **Test.** The cases "rename after cherry-pick" and "rename with an edit" of `TestDelayedMergeFailsOnlyIfARewindRemovedItsSource`.
- **Open.** If the source was amended or rebased so that none of its commits has a rolled-back path, the merge still applies.
  `TestDelayedMergeOfARewrittenSourceWithARenamedFileIsRefused` is expected to fail.
- **Failed.** Comparing blob IDs refused that merge, but also the three valid merges of the first test, whose unrelated files have equal content. It would miss a rename with an edit too.
- **Cost.** Only for a delayed merge after a rewind: a tree diff per unmerged commit. It is refused if its sources have over 1,000 such commits.

**Since 0.4.0** a [late merge](../late-merges.md) fails after any rewind of its branch, and both tests pass.
