# A merge during a rename reported a rewind

**Found by.** A tester of the fixes (a model).

**How it showed.** It got 409 `stale`, although nobody had changed the ref.

**Cause.** A rename deletes the old name, and three checks reported that as a change of the ref.

**Fix.** They report the rename, with the new name.

**Test.** `TestMergeDuringARenameReportsTheRename` renames before each store request.
