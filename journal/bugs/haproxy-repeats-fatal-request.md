# HAProxy sends a request that ends its instance to 11 instances (open)

- **Found by** a model that read [the configuration's journal](../balancer-retries.md). No such request is known: requests and their workers recover from panics.
- **Symptom.** With the shipped file and mock instances that close the connection for one push, HAProxy 2.6 makes 11 attempts.
- **Cause.** The 10 retries that the manual promises after a crash.
- **Tried.** A stick table of `http_fail_cnt` by idempotency key in the frontend `attempts`, with status 500 from the third failure. It limited the push to 3 attempts.
  But a harmless push then failed after three crashes, and also in the existing test of five aborts by health checks, which HAProxy counts alike.
- **Why no fix keeps the promise.** For a balancer, a request that ends ten instances and one whose ten instances crash for other reasons are the same events, and the second must succeed.
  An operator who prefers the bound can lower `retries` in the backend `retrying`.
- **Test.** `TestHAProxySendsAFatalRequestToFewInstances`, an expected failure; `TestHAProxyRetriesAPushAfterTenCrashes` holds the promise.
