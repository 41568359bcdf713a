# Each retry of a webhook took another dead connection

- **Found by:** an independent model test of access and connectors.
- **Symptom:** A gateway silently dropped 47 idle HTTP/1.1 connections. The next messages took up to 96 s, against 15 s over HTTP/2.
- **Cause:** A timeout closed only its own connection, and each retry waited 15 s on the next idle one.
- **Fix:** A timeout closes all idle connections. The store's client already does that, and the JWKS client has only one.
- **Test:** `TestRetryAfterATimeoutTakesNoOtherIdleConnection`, which took 96.1 s before and now takes 15.1 s.
- **Cost:** After any timeout, the next messages open new connections.
