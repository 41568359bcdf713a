# HAProxy answered 503 for a large advertisement when two instances crashed

**Found by.** A tester of the fixes (a model).

**How it showed.** 11% of the advertisements of such a repository failed in the next 0.2 s, small ones of protocol v2 too.

**Cause.** A regression of [the fix for draining instances](haproxy-aborts-draining-instance.md): the backends that do not abort retried neither
HAProxy's own 503 nor an instance's.

**Fix.** They retry both for these requests. A protocol v2 fetch advertisement never counts as large.

**Test.** `TestHAProxyRetriesALargeAdvertisementThatIsRefused` for an instance's 503. HAProxy's own errors share one rule, which
`TestHAProxyRetriesALargeAdvertisementThatDoesNotStart` covers.
