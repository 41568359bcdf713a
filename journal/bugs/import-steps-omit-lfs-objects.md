# The documented import steps omitted Git LFS objects

- **Found by:** the reports tester (a model).
- **Symptom:** Every step exited with 0, but the objects of `refs/pull/1/head` were absent.
- **Cause:** `git lfs push --all` covers only branches and tags, whereas `fetch --all` and the import cover every ref.
- **Fix:** The manual lists the objects of all refs with `ls-files --all` and pushes them by ID. Passing each ref to `push --all` also
  works, but scans the history once per ref.
- **Test:** `TestDocumentedImportCopiesTheLFSObjectsOfEveryRef` runs the manual's commands.
