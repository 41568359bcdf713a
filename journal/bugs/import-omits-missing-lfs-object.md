# An import did not report a missing Git LFS object (partly open)

**Found by** an independent model test of clients, and a model reading of the import.

**Symptom.** A clone could not check out `main`, but the import had no warning: if an old tag had a `.lfsconfig` with a URL, if the stored object had another size, or if a later batch put the pointer under `filter=lfs`. The first case also passed a mirror push.

**Cause.** Any tip's URL excused every pointer. The import kept only the OIDs that each pack found under `filter=lfs` by itself.

**Fix.** Only branches supply the URL, unless the push has none. An import keeps every missing pointer with its size, and finally searches the imported branches for those that no batch had under `filter=lfs`.

**Test.** `TestImportReportsEveryPointerThatABranchCannotCheckOut` and `TestServerURLOfATagDoesNotAdmitTheMissingObjectsOfABranch`.

**Cost.** An import inflates the blobs of up to 1 KiB of every batch, also without a `.gitattributes`. If it has a pointer outside `filter=lfs`, it reads the trees of its branches once more.

**Still open.** A push that puts an already stored pointer under `filter=lfs`, by attributes or a rename, is not checked. The manual promises the check only for new pointers, and a wider one would reject
every such push of a repository with an object that was lost long ago. `TestLaterAttributesRequireTheObjectOfAStoredPointer` is expected to fail.
