# An import refused the fast-forward of a tag

- **Found by:** an independent model test of imports.
- **Symptom:** After a rename, a lightweight tag that had moved to a descendant failed the whole import with "would discard pushed commits".
- **Cause:** The check read the update's `Ancestry`, which is never `FastForward` for a tag: the log would then accept the move of a tag that has become protected.
- **Fix:** `checkFastForward` searches the history of such a tag, and leaves `Ancestry` as it is. Replacing an annotated tag still needs `--force`, since that discards the tag object.
- **Cost:** One search for each moved tag that no import has set.
- **Test:** `TestImportFastForwardsATagThatItDidNotSet`.
