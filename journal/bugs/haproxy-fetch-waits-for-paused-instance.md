# Behind HAProxy, a fetch waited 90 s for a paused instance (partly open)

**Found by** a benchmark, and reproduced by an independent model test. A clone and a push of 400 kB failed after 90 s, although HAProxy marked their instance as down within a second.

**Cause.** Only the server timeout ended a request that cannot be repeated.

**Fix.** A third health check sends `/readyz` through a local proxy, `watchdog`, which answers 503 for a refused connection and 504 after 15 s of silence. Only after a 504 does the check
go on to post "kill sessions" for that instance to HAProxy's statistics page. The reproduction's clone and push now end after about 16 s. If the check itself fails, nothing is closed.

**Options, rejected on paper.**

- A shorter timeout also ends healthy requests: a fetch gets no keepalive during its negotiation, nor does a push while its instance delays the body.
- `on-marked-down` with a high `fall` ends the transfers of a draining instance, since a check cannot tell its closed port from a timeout. It would also keep routing to a failed instance.
- The command-line socket has the same command, but also lets a local process redirect the traffic. The statistics page can require a key, which is random for each process.

**Failed attempt** for an instance that is paused while it drains. It kept its port open until its last request had ended. With real processes, a push of 400 kB then failed after 20 s instead of 94.
But the manual promises that the port closes after the drain delay. A replacement could not bind it, for up to `--drain-timeout`, and a balancer that only checks the port would keep sending requests, so that the drain never ends.

**Cost.** A fifth line per instance in the file, and one request to each every 2 s. A transfer no longer survives a pause of its instance of 15 to 90 s.
A paused instance that has already closed its port, or that runs but stalls, still holds its requests until the server timeout.

**Test.** `TestHAProxyEndsAFetchOnlyIfItsInstanceIsPaused`, in which the fetches of a draining, a cut-off and a slow instance survive.
`TestHAProxyEndsAFetchWhoseDrainingInstanceIsPaused` is an expected failure: without a port, nothing tells a pause from a slow fetch, which must survive.
