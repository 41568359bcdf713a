# One git push applied twice after a broken connection

**Found by.** The known tester (a model).

**Symptom.** The connection broke before any response reached git, another client rolled the push back, and the same `git push` applied again.

**Cause.** Git sends the push on the connection of the advertisement, and libcurl silently resends a request that gets no byte of response on a reused
connection. Nothing in the copy tells it from a new push.

**Fix.** The responses that precede a push close their connection: the advertisement, the answer to git's probe before a request above 1 MiB, and a
401. In HTTP/2, net/http turns that into GOAWAY. The header is hop-by-hop, so the HAProxy file sets it too, and the settings for nginx and Traefik
turn keep-alive off.

**Test.** `TestPushUsesANewConnection`, `TestPushThroughAProxyUsesANewConnection` and `TestPushThroughHAProxyUsesANewConnection`.

**Rejected or wrong.** [Idempotency keys](../idempotency-keys.md) were thought to be the only remedy. A key that a balancer generates differs for the two
copies.

**Cost.** One more TCP and TLS handshake for each push, and two above 1 MiB. Behind nginx and Traefik, one for each request.
