# The copy of a merge call deleted a source that the first call had kept

- **Found by:** an independent model test of an agent platform's merges, feeds and webhooks.
- **Symptom:** The source was protected during the first call. After that ended, a copy with the same idempotency key deleted it.
- **Cause:** Each copy planned the deletions from the current settings.
- **Fix:** A source is also kept if a slot after the decision has removed a protection that matches it, or has set the default branch. A flag in the stored
  first copy was rejected: it misses a protection that begins during the first call.
- **Test:** `TestCopyKeepsASourceThatTheFirstCallKept`.
- **Cost:** The slots up to the last change of settings are read, if that follows the decision. A change of the default branch in that interval keeps every
  source.
