# A stored pointer without its object came under `filter=lfs`

- **Found by:** an independent model test of clients and connectors.
- **Symptom:** A pointer whose object was missing had been committed at an unfiltered path. A push, an API commit or a merge then renamed it, or changed
  `.gitattributes`, and was accepted. Every clone with git-lfs failed in its checkout.
- **Cause:** [The check](first-push-omits-lfs-objects.md) considered only new blobs, and a merge, which has none, had no check.
- **Fix:** If a received tree has a `.gitattributes` that contains `filter=lfs`, each new tip is compared with a stored parent, by paths and attributes together.
  A pointer that becomes filtered needs its object. So does every filtered pointer if the URL leaves `.lfsconfig`. The push option, the repository's setting and a URL exempt it, as they do a new one.
  A history that already has the pointer under the filter is not refused: a stored parent, a repeated commit, the ref's old value and the default branch count.
  A merge makes the same comparison with both sides, and skips only that source, as a conflict with the paths.
- **Rejected:** Comparing every commit of a push, which would read each of its trees again through its delta chain. Only tips are checked out, and a later commit can thus correct an earlier one.
  Letting the merge's push be rejected would have failed all sources of the call, and `dry_run` would not have shown it.
- **Second fix:** An independent model test removed the URL while only an unchanged subdirectory had the rule. The comparison now also runs if a received or replaced tree names `.lfsconfig`.
  Validation has read the replaced root already, as a delta base or for the depth of its subtrees (`TestMergeWithoutAServerURLRequiresTheObjectsOfTheOtherSide`, and two cases of the first test below).
- **Wrong guess:** That a push has the object format of the state. The first SHA-256 push after a Git LFS upload has not, and failed in `TestFirstPushWithLFSFilesChoosesTheObjectFormat`.
- **Limits:** Beyond the limits of the search the push is accepted, as before. So is a ref that moves to a stored commit. A copy of such a file from a branch other
  than the default is refused without the push option, because it breaks a checkout that worked.
- **Test:** `TestStoredPointerThatBecomesFilteredRequiresItsObject`, `TestLaterAttributesRequireTheObjectOfAStoredPointer`, `TestStoredPointerHasTheExemptionsOfANewOne`,
  `TestCommitRequiresTheObjectOfAStoredPointerThatItFilters`, `TestMergePutsNoPointerWithoutItsObjectUnderTheFilter`. For valid writes: `TestHistoryWithAMissingObjectCanBeMergedAndRewritten`, `TestMergeKeepsAFilteredPointerOfEitherSide`.
- **Cost:** None without a `.lfsconfig`, or a `.gitattributes` in a changed directory or above it. Otherwise a write reads those files, which is one more store request if they are not cached.
  With `filter=lfs` it also reads the changed directories of its parent, and all directories below a changed `.gitattributes`.
  A one-file push to a repacked repository of about 9,800 files, at a store latency of 200 ms, took 1.0 s on a cold instance and 0.8 s on a warm one, before and after, with `* text=auto` and with `filter=lfs` (4 runs each).
