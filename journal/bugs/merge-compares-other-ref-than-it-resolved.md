# A merge compared its source with another ref than it had resolved

- **Found by:** an independent model review of the design, by reading.
- **Symptom:** With both `refs/tags/ci/v1` and `refs/ci/v1`, every merge of `ci/v1` got 409 "was rewritten during the request".
- **Cause:** The commit and the name of the source came from two lists of candidate refs in different orders.
- **Fix:** Both use one list.
- **Test:** `TestAmbiguousSourceIsComparedWithTheRefThatItResolvesTo`.
- **Cost:** None.
