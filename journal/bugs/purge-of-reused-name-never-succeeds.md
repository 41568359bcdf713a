# The purge of a reused name never succeeded

**Found by** the collect tester (a model).

**Symptom.** After a rename, each purge of the unrelated repository under the old name exited with 4, and told the operator to
delete the renamed repository's refs.

**Cause.** Every pinned pack that was not the current repository's counted as a deleted repository's.

**Fix.** A purge covers the last repository of the name, and the earlier ones that were deleted under it. One that was renamed
away is purged under its new name.

**Test.** `TestPurgeOfAReusedNameIgnoresTheRenamedRepository`, which also covers a deleted redirect.

**Cost.** None.
