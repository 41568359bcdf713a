# A repeated JSON field was silently ignored

- **Found by:** the tester of known bugs (a model).
- **Symptom:** A body with `updates` twice got status 200, and only the second list was applied.
- **Cause:** `encoding/json` lets the last value win, also if the names differ in case.
- **Fix:** A second pass over the tokens refuses two names in one object that are equal without regard to case.
- **Test:** `TestRepeatedFieldIsRefused`.
