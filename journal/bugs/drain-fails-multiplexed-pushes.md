# A rolling restart failed pushes behind an HTTP/2 balancer

**Found by** an independent model test of TLS and HTTP/2.

**Symptom.** Behind Traefik, each SIGTERM failed 7-10 pushes, although the balancer reacted within the drain delay.

**Cause.** During that delay every response closed its connection. In HTTP/2 that is [GOAWAY](goaway-fails-other-clients.md), on each new connection again.

**Fix.** Only HTTP/1 connections are closed during the delay. GOAWAY follows it.

**Test.** `TestDrainDelayClosesNoMultiplexedConnection`.

**Cost.** An HTTP/2 client keeps its connection until the end of the drain delay.
