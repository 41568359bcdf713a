# Leads about merges, Git LFS and imports that are no bugs

Model-labelled.

| Lead | Evidence |
|---|---|
| `addObject` and `registerLargeObjects` retry without a bound | Each retry carries the slot of the last verdict, so another `Revalidate` needs a newer committed pruning or deletion. A deletion fails their precondition, an existing repository is never created twice, and a cancelled context ends `Submit`. A bound would refuse valid uploads. |
| An import ignores an unborn `HEAD` | `git init --bare` and a push of `main` leave `HEAD` at `master`, as does a renamed upstream branch in a mirror. Copying that would make every clone check out nothing. `TestDeletedDefaultBranchIsReplacedAlthoughTheSourceNamesNone` pins the choice, and the manual states it. |
| A request that stops changing its ref while queued rejects the merges into other refs | Those calls build again, and are not refused. Each such push follows a real update of its ref, so it cannot repeat by itself. |
| A commit may reuse a stored tree that has an imported invalid `.gitmodules` | The manual refuses new malformed objects, and such a push has none. The object that `git fsck` reports is the blob, which the operator admitted. With `receive.fsckObjects`, git gives the same verdicts: it accepts a stored subtree as a new root, and refuses a push that sends such a tree again. |
| Many random merges conflict although git 2.56 merges them | Of 12,000 merges from the generator of `TestRandomMergesAgreeWithGit`, 1,106 did. Git itself reports a conflict for 1,098 with `-Xno-renames`, 5 have an approximate diff, and 3 add a file to a directory that the other side removed. Those are [documented exceptions](../three-way-merge.md), and no clean result differed. |
| dulwich 1.2.17's push of a SHA-256 repository gets `invalid sha1 object ID` | Its pushes lack the capability `object-format`, which means SHA-1. Its push to `git receive-pack` 2.56 fails too. |
