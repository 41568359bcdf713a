# A rebase restored a change that had been squashed and reverted

- **Found by:** an independent model test with cases from public bug reports.
- **Symptom:** `git rebase` skipped the commit, and packlog applied it again.
- **Cause:** A commit counted as applied only with the same author, author time and subject, which a squash never has.
- **Fix:** A commit with the same patch counts too. As in git, paths and modes are hashed first, and hunks without line numbers only where those match. Unlike
  in git, whitespace counts, so that no change of indentation is dropped.
- **Wrong guess:** That an equal patch is proof, as it is for git. An independent model test of this fix lost an edit of the second of two equal blocks, and a change that the
  source had reverted and repeated. The hash now only selects candidates for the trial merge, and each commit of the target matches one of the source.
  `TestRebaseSkipsNoCommitWhoseEditTheBranchLacks` covers both.
- **Test:** `TestRebaseSkipsTheSamePatchOfAnotherAuthor` compares nine cases with git.
- **Cost:** A rebase compares the trees of the commits that only the target has, up to 10,000, [unless an index excludes them](rebase-of-old-branch-diffs-every-commit.md).
