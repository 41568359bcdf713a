# After a reload of HAProxy, older requests wait 90 s for a paused instance (open)

**Found by** a model that read [the watchdog](haproxy-fetch-waits-for-paused-instance.md). With HAProxy 2.6 in master-worker mode and a mock instance, a fetch ended 15 s after the pause. If a reload came between its start and the pause, it ended only with the server timeout.

**Cause.** The old process stops its health checks and closes its listeners. The new one detects the pause, but can close only its own connections.

**Wrong guess.** That the two processes have different watchdog keys.

**Failed attempts.** A fixed key, `grace 60s`, and both together: the fetch ended with the server timeout in each. HAProxy's manual also forbids `grace` in a process that is reloaded.
`hard-stop-after` was not tried, because it ends healthy transfers too.

**Cost.** None, since nothing was changed.

**Test.** `TestHAProxyEndsAFetchWhoseInstanceIsPausedAfterAReload`, an expected failure.
