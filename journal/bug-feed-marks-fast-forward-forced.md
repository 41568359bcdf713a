# The feed marked a fast-forward of a tag as forced

- **Found by:** the clients tester (a model).
- **Symptom:** A lightweight tag that moved to a child commit had `"forced": true`.
- **Cause:** Every move of a tag was logged as forced, which is how the log refuses it for a protected tag.
- **Fix:** The ancestry of an unprotected tag is searched. A fast-forward is logged as unknown, which the log does not accept for a ref that
  has become protected either. Existing slots keep their mark.
- **Test:** `TestFeedMarksOnlyARewoundTagAsForced`.
- **Cost:** A walk for each moved tag, in a push of at most 100 updates.
