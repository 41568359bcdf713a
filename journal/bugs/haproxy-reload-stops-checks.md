# After a reload of HAProxy, older requests waited 90 s for a paused instance (partly open)

**Found by** an independent model test of clients, with a small push that got 504 after 90 s beside a healthy instance, and by a model that read [the watchdog](haproxy-fetch-waits-for-paused-instance.md).
A fetch ends 15 s after a pause. If a reload comes between its start and the pause, it ends only with the server timeout.

**Cause.** The old process stops its health checks and closes its listeners. The new one detects the pause, but can close only its own connections.

**Wrong guess.** That the two processes have different watchdog keys.

**Fix.** An abortable attempt of a push also ends after 17 s of silence, and the new process then gets its retry. The reproduction's push succeeds.

**Still open.** Fetches, advertisements and API writes have no keepalives throughout, so a timeout would also end or restart the slow ones: a merge call of 75 s would no longer fit in the 90 s of its request.

**Failed attempts** for a fetch. With a fixed watchdog key, `grace 60s`, and both together, it still ended with the server timeout. HAProxy's manual also forbids `grace` in a process that is reloaded.

**Cost.** A push without keepalives that waits for 17 s is sent once more, like one with them.

**Test.** `TestHAProxyRetriesASilentPushWithoutAFailedCheck`. `TestHAProxyEndsAFetchWhoseInstanceIsPausedAfterAReload` is an expected failure.
