# A first push succeeds without its Git LFS objects (open)

- **Found by:** the clients tester (a model).
- **Symptom:** After `git remote set-url`, or after the repository was deleted, `git push` exits with 0 and uploads no object. Checkouts
  then fail.
- **Cause:** git-lfs excludes what the clone's remote-tracking refs reach, and sends no batch request.
- **Attempts:** None was built; each failed on paper. Refusing a push with a pointer that has no object also refuses valid input: objects on
  another server (`lfs.url`, which need not be in the repository), and a migration that pushes refs first and objects afterwards. The server
  gets the same bytes in all three cases. An advertisement cannot make git-lfs forget its own refs.
- **Test:** `TestFirstPushAfterAChangeOfTheRemoteURLUploadsLFSObjects` is expected to fail. `git lfs push --all origin` uploads the objects.
