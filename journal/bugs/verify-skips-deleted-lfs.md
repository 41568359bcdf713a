# `verify` skipped the Git LFS objects of a deleted repository

**Found by.** The operator tester (a model).

**How it showed.** It exited with 0 for a restorable repository that had lost a Git LFS object.

**Cause.** A deletion empties the state's list of objects, and keeps only their prefix.

**Fix.** The replay keeps the state before each deletion for as long as its pin exists, and the same check runs on it.

**Test.** `TestLargeObjectsOfADeletedRepositoryAreCheckedWhileItCanBeRestored`.
