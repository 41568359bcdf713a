# The method revert

## Problem

Undoing a landed commit needed a clone, and a branch with a merge queue accepts no push of the result.

## Decisions

A revert is a three-way merge whose base is the commit, and whose other side is its first parent. So it is one more method of a batch, and the queue needed no code for it.

| Question | Choice | Why not the alternative |
|---|---|---|
| Which commits | Only those that the branch reaches | `git revert` takes any. The inverse of an unlanded commit can be any change, and naming the source of a squash is a likely mistake. |
| Required checks, without a queue | The call is refused, and the log requires the checks of the new commit | The checks of the source would let a token that may only merge undo any approved commit, untested |
| A ref as the source | Its value on arrival. Any update after the observed slot makes the call stale. | A merge tolerates a fast-forward of its source. A revert would then undo a commit that the client has not seen. |
| That ref changes later | Nothing happens | The commit is the source. Deleting a merged branch must not cancel its revert. |

## Evidence

`TestRandomRevertsAgreeWithGit` reverts root, merge and plain commits behind random edits, renames and attributes, and runs `git revert` 2.56 in a checkout.
In 300 seeds, 184 had git's tree and message, 10 were empty in both, and 106 conflicted in both. It found no difference.
