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

**Second failed attempt.** HAProxy aborted only the attempts that start within a request's first second, instead of 15. No slow push was then sent more than twice, but
pushes failed where instances had really lost the store, which is worse. HAProxy sees the same failed checks in both cases, so any limit on repeats also limits the failures that a push survives.

| Abortable period | Copies of six pushes; 20 instances, 700-900 ms | Failed pushes of 42; 5 of 12 idle instances cut off |
|---|---|---:|
| 15 s, as shipped | 6, 1, 1, 3, 2, 1 | 0 |
| 1 s | 2, 2, 2, 1, 2, 1 | 6 |

**Cost.** Up to 7 GETs a second per instance while the store's latency is between 0.5 and 1 s.
