# A check that was deleted during a merge failed the whole call

- **Found by:** an independent model test of an agent platform's merges, feeds and webhooks.
- **Symptom:** The call got 504, and its other sources were not merged.
- **Cause:** The log rejects such a push as `protected`, and only `stale` and `superseded` led to another attempt.
- **Fix:** `protected` does too, if the state has advanced.
- **Test:** `TestSourceThatLosesItsCheckBlocksNoOther`.
- **Cost:** None.
