# A keyed API commit with a patch applied twice

**Found by** an independent model test of the commit path.

**Symptom.** The commit created a branch from the default branch. Other keyed writes displaced its key, the branch was deleted, and the default branch changed the patched file. The copy created the branch again.

**Cause.** The search of the slots is skipped if the repository lacks a blob that every copy adds. But the blobs of a built commit depend on its parents, through a patch or through attributes. Those of a merge do too.

**Fix.** By default, a built commit shares no object with its copies. Only one whose parents are fixed, by `old` or by full IDs, shares its blobs. The rule for late writes uses the same hint.

**Test.** `TestDisplacedCopyOfACommitWithAnotherParentIsNotApplied`.

**Cost.** A keyed commit that creates a branch from a revision can search the slots of the last 12 minutes, once per instance.
