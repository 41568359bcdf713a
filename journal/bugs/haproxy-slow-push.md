# HAProxy answered 408 to a small push on a slow link

**Found by.** The push tester (a model).

**Symptom.** A push of 200 KB at a steady 5 KB/s failed after 30 s.

**Cause.** In a backend that buffers requests, `timeout http-request` covers the body, and the backends inherited it from the defaults.

**Fix.** Only the frontend has that timeout. `timeout client` still ends a stalled body.

**Test.** `TestHAProxyLimitsOnlyTheTimeForTheHeaderOfASmallPush`.
