# A read-only instance failed the feed of a half-renamed repository

- **Found by:** an independent model test of upgrades and repairs.
- **Symptom:** It answered 503 on every attempt.
- **Cause:** The feed first writes the missing redirect.
- **Fix:** A read-only instance serves the frozen log.
- **Test:** `TestReadOnlyInstanceServesTheFeedAtEachStepOfARename`.
- **Cost:** None.
