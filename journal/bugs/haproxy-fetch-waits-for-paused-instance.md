# Behind HAProxy, a fetch waits 90 s for a paused instance (open)

**Found by** a benchmark, and reproduced by an independent model test. A clone and a push of 400 kB fail after 90 s, although HAProxy marks their instance as down within a second.

**Cause.** Only the server timeout ends a request that cannot be repeated.

**Options, rejected on paper.** A shorter timeout also ends healthy requests: a fetch gets no keepalive during its negotiation, nor does a push while its instance delays the body, and HAProxy 2.6 cannot
change the timeout once the response starts. Aborting on a failed health check ends the transfers of a draining instance, which has closed its port.

**Test.** `TestHAProxyEndsAFetchWhoseInstanceIsPaused`, an expected failure.
