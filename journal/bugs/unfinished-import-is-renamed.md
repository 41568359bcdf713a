# An unfinished import could be renamed

- **Found by:** an independent model review of the design, by reading.
- **Symptom:** The rename got 200, although the API reports that such a repository does not exist. The new name held an empty repository, and the old one a redirect.
- **Cause:** A rename left the check of its source to the log, for which the repository exists.
- **Fix:** It gets 404, like a fork.
- **Wrong guess:** That the rename shared the fork's check. A test showed otherwise.
- **Test:** `TestUnfinishedImportIsNotRenamed`.
- **Cost:** None.
