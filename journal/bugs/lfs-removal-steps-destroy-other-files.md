# The manual's steps to remove a Git LFS object destroyed the other ones

**Found by** an independent model test of the operator's tools.

**How it showed.** A repository had a `.lfsconfig` with its own URL. Every step exited with 0, and afterwards no clone could check out any Git LFS file.
Without that file, the copy was rejected if a ref such as `refs/pull/1/head` had a file of its own.
A second use of the steps purged the whole repository: the first had left the copy's name as a redirect to it, so the copy and its check both used the original.

**Cause.** git-lfs prefers that URL to its argument, so it uploaded nothing to the copy, and the check by a clone downloaded from the original. The server waives its check of missing objects for such a file.
`git lfs push --all` covers only branches and tags. The steps had been run once, on a plain repository.

**Fix.** The steps create the copy first, set both URLs in the clone, push the objects of every ref by their IDs, and check the copy by downloading all of them from it. The mirror stays until the end.

**Later finds** of a second test. A ref under `refs/replace/` hid a part of the history from the copy and its check; the clones now ignore such refs.
A pointer whose object the original lacks stopped the steps for good.
Both showed that the check relied on the same scan by git-lfs as the copy. It now finds the pointers among all blobs with git alone, compares the refs, and runs the deletion only on success. The operator names each lost object.

**Cost.** One more download of the files.

**Test.** `TestManualRemovesOnlyTheLFSFileThatNoRefReaches` runs the manual's commands, copies the result again, and requires that the check fails for a copy without the files.
It was later run against former steps, and failed with each:

| Steps | Failure |
|---|---|
| The whole second version | Its check does not name the object that the copy lacks |
| The copy of the first or the second version | It stops at the pointer whose object the original lacks, before the test reaches their other defects |
| Today's, without the two `lfs` URLs of the copy, as in the first version | The check finds none of the files in the copy |
| Today's, without `core.useReplaceRefs=false`, as in the second version | The check fails |
