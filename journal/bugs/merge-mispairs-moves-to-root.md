# A merge paired files that moved to the root unlike git

- **Found by:** a tester of changes (a model), and at the same time by a model that read git's `idx_possible_rename`.
- **Symptom:** Both sides move a directory's files to the root, and delete a similar file. The call merged where git reports rename/delete, or the reverse.
- **Cause:** Git resolves an ambiguous base name by joining the directory's new name, a slash and the base name. For the root that path does not exist. packlog found the file.
- **Fix:** The root still competes as a directory's new name, but gives no pair if it wins.
- **Test:** `TestRenameOfADirectoryToTheRootPairsNoBaseName`. The random comparisons had not drawn the case.
