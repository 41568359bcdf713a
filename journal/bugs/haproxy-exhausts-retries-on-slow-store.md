# HAProxy answered 502 to a push on a slow store

**Found by** an independent model test of store faults. With 24 idle instances and a store latency of 1.2 s, `git push` failed after 6 s. A direct push succeeded.

**Cause.** Each attempt [fails a check of its idle instance](haproxy-repeats-push-on-slow-store.md), and is aborted. All 11 were used up before half of the fleet had failed, and before the 15 s after which no attempt is aborted.

**Fix.** HAProxy counts the attempts of a request, and does not abort the last.

**Cost.** A request whose eleventh instance fails too waits for the server timeout, instead of getting 502 at once.

**Test.** `TestHAProxyDoesNotAbortTheLastAttempt`.
