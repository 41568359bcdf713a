# The check for missing Git LFS objects rejected complete pushes (partly open)

- **Found by:** the seventh tester of changes (a model).
- **Symptom:** A push was rejected for a test fixture with the text of a pointer, and for a first push whose objects are on the server that the git
  setting `lfs.url` names. The advised `git lfs push --all` failed in a clone that lacked old objects.
- **Cause:** [The check](bug-first-push-omits-lfs-objects.md) took every small blob for a pointer, whatever its path.
- **Fix:** Before a rejection, the received trees are searched for a path of such a blob that has `filter=lfs`, with nested files and macros.
  The message advises `git lfs fetch --all` first. If the search exceeds 32 MiB in one commit, or 4 GiB of reads, every pointer counts.
- **Open:** `lfs.url`. Git sends the same bytes with and without that setting, and git-lfs sends packlog nothing in either case. So no server can
  both accept this push and reject the one that omits its objects. A first push is rejected, and a later one to a repository without
  any object is accepted. Each choice has an expected failure: `TestFirstPushWithObjectsOnAnotherServerIsAccepted` and
  `TestPushThatOmitsTheFirstLargeObjectOfAHistoryIsRejected`.
- **Test:** `TestPointerRequiresItsObjectOnlyAtAFilteredPath`, `TestLFSFilterAgreesWithGit`.
- **Cost:** A push with a pointer whose object the cached state lacks reads its trees again, and their `.gitattributes` blobs.
