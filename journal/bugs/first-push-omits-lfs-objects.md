# A first push succeeded without its Git LFS objects

- **Found by:** the clients tester (a model).
- **Symptom:** After `git remote set-url`, or after the repository was deleted, `git push` exited with 0 and uploaded no object. Checkouts
  then failed.
- **Cause:** If the remote has none of the clone's remote-tracking branches, git-lfs excludes all that those reach (`calcSkippedRefs`, and
  its scan with `--not --remotes`). The server did not compare pointers with objects.
- **Fix:** A push is rejected if it adds a pointer without an object, as on GitHub (GH008) and GitLab. Their check is known
  to block users of other LFS servers and of histories with lost objects, so this one has [exemptions](../../docs/lfs.md#missing-objects) and a push option.
- **Wrong guess:** That no check is possible, since valid pushes have the same bytes.
  [An earlier request](lfs-check-rejects-complete-push.md) tells most of them apart. API commits may still precede their objects.
- **Test:** `TestPushAfterAChangeOfTheRemoteURLSucceedsOnlyWithItsLFSObjects`, `TestFirstPushRequiresItsLargeObjects`,
  `TestLargeObjectsAreCheckedOnFreshState`, `TestHistoryWithoutLargeObjectsAcceptsPointers`.
- **Cost:** With a `.gitattributes` file or a Git LFS object, the pushed blobs of at most 1 KiB are inflated twice. A pointer whose object the
  cached state lacks costs a lookup and a sync.
