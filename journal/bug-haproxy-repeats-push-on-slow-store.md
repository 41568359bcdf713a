# HAProxy repeats a push while the store is slow (partly fixed)

**Found by** the fleet tester (a model).

**Symptom.** With 700-900 ms per store request on a quiet fleet, one push reached the instances up to 11 times. None failed.

**Cause.** An idle instance passes `/storez?max_age=30s`. Once a request waits, the check needs an answer within 500 ms, so the request itself marked
its instance down. The idle majority kept HAProxy from failing open.

**Fix.** For 10 s after a ping took over 500 ms, every check sends a ping. They overlap, so answers arrive often enough, and a lost store is detected as fast as
before. After a sudden slowdown of 12 instances, six successive pushes took 4, 3, 1, 1, 1 and 1 requests.

**Test.** `TestRequestToSlowStoreFailsNoCheck`. `TestFirstRequestAfterLatencyIncreaseFailsNoCheck` is an expected failure.

**Still open.** An idle instance learns of the latency from its first request or its next ping, up to 30 s later, and fails a check at that moment.

**Failed attempt.** Ignoring a waiting request for its first 500 ms passed the expected failure. It failed `TestUnansweredRequestOverridesMaxAge`: a lost store
was no longer detected within the documented second. Until the first answer, an instance cannot tell the two cases apart.

**Cost.** Up to 7 GETs a second per instance while the store's latency is between 0.5 and 1 s.
