# A dead HTTP/2 connection stopped key rotation

**Found by.** An independent model test of the code's assumptions about its libraries.

**How it showed.** After a proxy silently discarded the bytes of one connection, an instance accepted a removed key and refused a new one for over 75 s.

**Cause.** Over HTTP/2, the client's timeout resets only the stream. The connection stayed in the pool, and every refresh used it.

**Fix.** Package `httpclient` builds the client, with pings that close a connection which has been silent for one request timeout. Disabling keep-alives would
have served here, but not the webhook client, which has the same fault. The store's clients speak only HTTP/1.1, where a timeout closes the connection.

**Cost.** One ping per 5 s on an idle connection.

**Test.** `TestClientReplacesASilentHTTP2Connection` and `TestClientKeepsTheConnectionOfASlowResponse`.
