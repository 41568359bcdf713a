# A series of patches kept a file that it had deleted

**Found by** an independent model test of clients.

**Symptom.** A `git format-patch` series that adds `.env` and then deletes it got 201, and the commit had the file. An edit and a later rename gave both names, the new one without the edit. Release 0.4.0 refused the deletions, and had the rename too.

**Cause.** The new patch code copied `git apply` exactly, which treats its input as one diff: a write overrides every removal, and a rename reads the base tree. The comparison with git could not see that.

**Fix.** The commit headers of `git format-patch` and `git log` divide a series, and each commit applies to the result of the previous one, as in `git am`. Copies of an edited file count toward the size limit.

**Test.** `TestSeriesHasTheTreeOfItsLastCommit` and `TestCopiesOfAnEditedFileCountTowardTheSizeOfASeries`. The mutation test gives git one commit at a time.

**Cost.** A file that a series edits and later renames counts twice toward the 32 MiB.
