# `namespace purge` ignored a transferred repository whose former name was used again

**Found by** a model test of random histories, while it checked [the fix for transfers](transferred-repository-blocks-namespace-purge.md).

**Symptom.** A tenant deleted a branch, renamed the repository to another namespace, and created another under the former name. `namespace purge` exited with 0 while the renamed repository and earlier forks served that branch.

**Cause.** The purge of a name skips an earlier repository that was renamed, since the purge of its new name covers it. A namespace purge has no such name if the repository has left the namespace.

**Fix.** A namespace purge covers each repository under the last name that it had in the namespace, also if that name was used again.

**Test.** `TestReuseOfItsFormerNameDoesNotChangeTheHoldersOfATransferredRepository`.

**Cost.** That of a transferred repository whose name was not used again. A damaged log of one of its later names now makes the command exit with 1.
