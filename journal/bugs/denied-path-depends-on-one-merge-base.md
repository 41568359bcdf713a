# `--deny-path` depended on one chosen merge base

**Found by.** Independent model tests of access control, and of cases that other git servers have published.

**How it showed.**

- A token rolled the workflow of protected `main` back, through a history with two merge bases.
- The second of two stacked branches got 403, although it had the workflow of `main`.
- A pack that repeated a stored commit discarded a protected branch's change, and stock git's valid push was refused when it repeated commits.
- A rebase of an edit and its revert wrote the token's content into the history of `main`, from where the token could tag it. The method `merge` did the same with another token's commits.
- After an update from `main` by `squash` or `rebase`, every merge of the branch got 403.

**Cause.** Each comparison used the newest of the merge bases, and skipped received commits even if they were stored. A merge through the API had a separate, weaker check of only its last tree.

**Fix.** One check serves pushes and the server's commits. It walks stored and new commits alike, and merges the denied entries of all merge bases recursively, as git does.

1. A new commit has the entries of git's merge of its parents, or in a conflict those of either side.
2. A ref keeps each entry, or receives one that a trusted branch has changed relative to the merge bases.
3. The history of a trusted branch gains no stored commit that breaks the first rule.

| Considered | Why not |
|---|---|
| An entry must differ from each merge base | Refuses a valid merge after `main` has reverted a change, when one base is older than the change. |
| Track the commit that last set each entry | Disagrees with git after a revert, and after an owner's `merge -s ours`. |
| Let a commit with one parent copy a trusted version, so that `squash` and `rebase` can update a branch | The manual says that no new commit changes a denied path. The copy also becomes an unmerged change once `main` changes the path again, and the branch then cannot be merged. Such an update is now a `conflict`. A branch that already has one merges while `main` has the same version, and by `squash` once it has merged `main`. |
| Apply the third rule to every ref | It costs a walk for each new branch, and an untrusted ref passes nothing on. |

The random test at first reported five false refusals in 400 seeds. Those that were inspected followed a rewind of `main` over a change and its revert, which rightly ends the trust in those commits. It now protects `main`.

**Cost.** A merge into a trusted branch compares each commit of its source with its parents, not only the last one. On a cold instance with 30-80 ms of latency, in one run each, a source of 150 commits took 0.58 s in place of 0.54 s, and 100 sources 1.03 s in place of 0.74 s.
A push of new commits on top of the ref needs no further read (`TestLimitsAddNoRoundTrip`).

**Test.** `TestDeniedPathsOnRandomHistories` mixes an owner's changes with valid work, which must pass, and with arbitrary commits and merges by each method. It compares every accepted commit with `git merge-tree`.
400 seeds of 150 steps pass. `internal/service/merge/limits_test.go` has each case above.
