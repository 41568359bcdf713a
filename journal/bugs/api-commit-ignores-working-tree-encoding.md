# An API commit stored a UTF-16 file unconverted

- **Found by:** an independent model test of cases from public bug reports.
- **Symptom:** After a commit of the bytes of a work tree at a path with `working-tree-encoding`, every clone printed `failed to encode`.
- **Cause:** Only the attributes of line endings and Git LFS were applied.
- **Fix:** Content that is UTF-8 without NUL is the stored form, since `content` and `raw` have that. Other content is converted, as by `git add`. Content that a checkout could not encode gets 400.
- **Cost:** Such a file is held in memory.
- **Test:** `TestCommitStoresAWorkingTreeEncodingAsUTF8`.
