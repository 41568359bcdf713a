# A pointer without an object reached a branch through a review ref

- **Found by:** the seventh tester of changes (a model).
- **Symptom:** A commit without its Git LFS object was pushed to `refs/changes/1` and then to `main`. Both got `ok`, and checkouts failed.
- **Cause:** The check skipped refs other than branches and tags, and considers only new blobs.
- **Fix:** It applies to every ref. Checking stored commits at the second push would cost reads in ordinary pushes, and would refuse imported history.
- **Test:** `TestFirstPushRequiresItsLargeObjects`, whose case for a review ref had expected acceptance.
