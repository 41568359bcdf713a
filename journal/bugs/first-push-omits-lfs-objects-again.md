# A first push omitted its Git LFS objects again

- **Found by:** a tester (a model) who reviewed the preceding fixes.
- **Symptom:** The push got `ok`, and clones failed: for a rejected push that another subject repeated, for `git push --mirror` from a bare clone, and if `locks/verify` had reached 0.2.0.
- **Cause:** [The check](lfs-check-rejects-complete-push.md) needed a marker of the pusher's subject.
- **Fix:** A rejection also marks the smallest ID of its pointers, for every subject. An accepted push with missing objects prints the commands that upload them.
- **Why the rest stays:** Up to its verdict, the mirror's push has the same requests as the usual migration, in which `git lfs push --all` follows. So a server accepts
  both or neither. Release 0.2.0 stores nothing for `locks/verify`, so a new instance sees the same requests and bucket in that case too.
- **Rejected:** Status 200 for `locks/verify`. By its source (`commands/lockverifier.go`), git-lfs then sends it before every push, but prints "Locking support detected"
  for each ref, which is false. Every status but 404 and 501 prints a message, and a bare clone still sends nothing.
- **Test:** `TestRejectedLFSPushIsRejectedForAnotherSubject`, `TestPushWithoutTheLFSHookWarnsOfMissingObjects`. `TestMirrorPushLeavesNoLFSObjectMissing` is an expected failure.
- **Cost:** One more GET for a missing object, and one more PUT for a rejection. The warning needs the search for a pointer's path in accepted pushes too, also with the push option.

**Since 0.4.0** [one setting](../missing-lfs-objects.md) replaces the markers, and `TestMirrorPushLeavesNoLFSObjectMissing` passes.
