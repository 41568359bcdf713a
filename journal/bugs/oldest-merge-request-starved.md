# The oldest merge request was never served

- **Found by:** the api tester (a model).
- **Symptom:** A call with 1,000 sources had no answer after 75 s and 65 later calls.
- **Cause:** A call that took over put its own request first and omitted what did not fit, so its small push made the large one stale. After
  a minute, later calls no longer saw the request at all.
- **Fix:** A batch takes the oldest requests, even if that excludes its builder's. A waiting call stores its request again under a newer key
  before the old one is ignored.
- **Test:** `TestLaterCallsServeASlowRequestThatFillsABatch`.
- **Cost:** Later calls wait for the large one. A call that lasts over 45 s sends one PUT every 15 s.
