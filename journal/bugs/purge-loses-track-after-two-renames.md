# A purge missed a fork of a repository that was renamed twice and collected

**Found by** a model test of random histories, while it checked [the fix for transfers](transferred-repository-blocks-namespace-purge.md).

**Symptom.** A repository was forked, renamed twice, deleted and collected. Its second name was then used again or deleted, which `namespace purge` itself does.
The purge of its first name exited with 0 while the fork, which had copied its packs, served a discarded branch.

**Cause.** Only the record under the last name lists the objects. The search for later names stops at a name without a redirect or a pin, which suffices to find a repository that exists.

**Fix.** If the purged name has a pin, and the last name found protects no pack, a purge follows the further renames through the logs. It stops at a lost or damaged slot.

**Test.** `TestForkIsAHolderAfterARepositoryWasRenamedTwiceAndCollected`.

**Cost.** In that case, one GET for each slot of the later names, through their last deletion.
