# GOAWAY on a balancer's connection failed other clients' pushes

**Found by** an independent model test of TLS and HTTP/2.

**Symptom.** Behind Traefik with HTTP/2 to the instance, 2-4% of concurrent pushes got status 500.

**Cause.** Each push advertisement [closes its connection](push-on-reused-connection.md). A balancer shares that connection among clients, and cannot resend the streams that GOAWAY discards.

**Fix.** An HTTP/2 connection stays open if the request has a header of a proxy. Git never saw that connection, so closing it prevented no resend.

**Test.** `TestConnectionThatAProxySharesAmongClientsIsNotClosed`.

**Cost.** None.
