# An import refused more than 500,000 refs

- **Found by:** the operator tester (a model).
- **Symptom:** The message advised pushing fewer refs, which an import cannot do.
- **Cause:** The import raised the limits on the pack, but not the one on the count of updates.
- **Fix:** It raises that too.
- **Test:** `TestImportHasNoLimitOnTheRefCount`, with `TEST_LONG`.
