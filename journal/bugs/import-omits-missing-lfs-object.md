# An import did not report a missing Git LFS object (partly open)

**Found by** an independent model test of clients, and a model reading of the import.

**Symptom.** A clone could not check out `main`, but the import had no warning: if an old tag had a `.lfsconfig` with a URL, if the stored object had another size, or if a later batch put the pointer under `filter=lfs`. The first case also passed a mirror push.

**Cause.** Any tip's URL excused every pointer. The import kept only the OIDs that each pack found under `filter=lfs` by itself.

**Fix.** In a push with branches, the URL of another ref covers only the commits that no ref without one reaches. An import keeps every missing pointer with its size. Before it sets the refs, it searches the
branches for those that no batch had under `filter=lfs`, and warns.

**First attempt.** It ignored every URL outside the received branches, and so rejected a mirror push whose new pointer was under `refs/pull/`. It also warned only after the refs were set,
so a kill in between lost the warning. An independent model test of the fix found both.

**Test.** `TestImportReportsEveryPointerThatABranchCannotCheckOut`, `TestServerURLOfAnotherRefAdmitsItsOwnMissingObjects` and `TestServerURLOfATagDoesNotAdmitTheMissingObjectsOfABranch`.

**Cost.** An import inflates the blobs of up to 1 KiB of every batch, also without a `.gitattributes`. If it has a pointer outside `filter=lfs`, it reads the trees of its branches once more.

**Still open.** A push that puts an already stored pointer under `filter=lfs`, by attributes or a rename, is not checked. The manual promises the check only for new pointers, and a wider one would reject
every such push of a repository with an object that was lost long ago. `TestLaterAttributesRequireTheObjectOfAStoredPointer` is expected to fail.
