# Leads about merges, Git LFS and imports that are no bugs

Model-labelled.

| Lead | Evidence |
|---|---|
| `addObject` and `registerLargeObjects` retry without a bound | Each retry carries the slot of the last verdict, so another `Revalidate` needs a newer committed pruning or deletion. A deletion fails their precondition, an existing repository is never created twice, and a cancelled context ends `Submit`. A bound would refuse valid uploads. |
| An import ignores an unborn `HEAD` | `git init --bare` and a push of `main` leave `HEAD` at `master`, as does a renamed upstream branch in a mirror. Copying that would make every clone check out nothing. `TestDeletedDefaultBranchIsReplacedAlthoughTheSourceNamesNone` pins the choice, and the manual states it. |
| A request that stops changing its ref while queued rejects the merges into other refs | Those calls build again, and are not refused. Each such push follows a real update of its ref, so it cannot repeat by itself. |
