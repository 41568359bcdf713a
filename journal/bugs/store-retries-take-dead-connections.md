# Retries took further dead connections to the store

**Found by** an independent model test of store faults. After a gateway had silently dropped all connections, requests took 13-17 s, while a new connection took 0.1 s.
A later test had more idle connections, and pushes and ref listings then failed after 15 s.

**Cause.** A timeout closed only its own connection. The retry took the next one from the pool, until those expired after 15 s.

**Fix.** A request that times out without a response closes the connections of both priorities that have been idle since it was sent. One that has carried a response since then stays.

**Cost.** Handshakes after a timeout that had another cause. `http.Transport`, which sends large bodies and serves `HTTPS_PROXY`, closes all of its idle connections. Nothing is closed on a congested link.

**Test.** `TestTimeoutClosesTheConnectionsThatWereIdleBeforeIt`.
