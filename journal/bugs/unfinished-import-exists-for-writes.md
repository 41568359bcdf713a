# An unfinished import existed for writes, but not for reads

- **Found by:** an independent model review of the design.
- **Symptom:** A token with `--deny-create` made the repository of an unfinished first import visible, without its refs. A Git LFS upload there got 200, and its download 404.
- **Cause:** Reads tested `IsImporting`, and the checks of a creation only the status.
- **Fix:** A push or an upload to such a name counts as a creation. An object whose upload was confirmed is served.
- **Cost:** None.
- **Test:** `TestPushThatMayNotCreateLeavesAnUnfinishedImportHidden`, `TestUploadDuringAFirstImportNeedsCreationAndIsServed`.
