# The check for missing Git LFS objects rejected complete pushes

- **Found by:** the seventh tester of changes (a model).
- **Symptom:** A push was rejected for a test fixture with the text of a pointer, and for a first push whose objects are on the server that the git
  setting `lfs.url` names. The advised `git lfs push --all` failed in a clone that lacked old objects.
- **Cause:** [The check](first-push-omits-lfs-objects.md) took every small blob for a pointer, whatever its path.
- **Fix:** Before a rejection, the received trees are searched for a path of such a blob that has `filter=lfs`, with nested files and macros.
  The message advises `git lfs fetch --all` first. If the search exceeds 32 MiB in one commit, or 4 GiB of reads, every pointer counts.
- **Second fix:** Before its first push to a URL, git-lfs sends `locks/verify` to its server, even if it uploads nothing. packlog stores a marker for
  that subject, and checks a push to a repository without any object only if the marker exists, or if the repository replaces a deleted one with objects.
  So a client with `lfs.url` is accepted, as is a mirror whose objects follow its refs, and an omission in a later push is now rejected too.
- **Wrong guess:** That git-lfs sends packlog nothing in either case.
- **Open:** With `lfs.locksverify=false` it does send nothing, so its incomplete push has the same requests as a complete one with `lfs.url`, and is accepted, now
  also as the first push. In a repository that has objects, a client with `lfs.url` still needs the push option: it cannot be told from one whose upload was skipped.
- **Test:** `TestPointerRequiresItsObjectOnlyAtAFilteredPath`, `TestLFSFilterAgreesWithGit`, `TestPushWithLFSObjectsOnAnotherServerSucceeds` and
  `TestPushToARepositoryWithoutLFSObjectsRequiresThem`. The last two have an expected failure each.
- **Cost:** A push with a pointer whose object the cached state lacks reads its trees again, and their `.gitattributes` blobs.
  `locks/verify` costs a PUT, and a pointer in a repository without objects up to two GETs.

**Since 0.4.0** [one setting](../missing-lfs-objects.md) replaces the markers, and no test is expected to fail.
