# HTTP/2 clients that read lost responses, also those of applied writes

- **Found by** a tester of changes (a model).
- **Symptom.** At a limit of 256 MiB, Node read small responses on 2,600 streams with a round trip of 100 ms. A tenth were reset, and so were the applied commits of another namespace. Many 503s were reset too.
- **Cause.** [The share for unread responses](unread-http2-responses-memory.md) is common to all tenants, counts a wait for an ordinary `WINDOW_UPDATE`, and reset the newest response.
- **Fix.** A response is charged when it starts. While the share is full, a request is charged to its tenant before it has any effect, or gets 503, and its handler flushes each write.
  The response of an admitted write is never reset, whatever its status. Other errors for a client with a token lose their body above their share, and so need no flow control.
- **Found on the way.** Unread copies of `openapi.yaml`, which needs no token, were never charged: 25,000 took 581 MiB. They now take 165 MiB.
- **What failed.** Flushing alone: advertisements hold no admission, and 100,000 took 2.2 GiB. Charging their tenant only at the response: handlers queued on locks, and took 700 MiB.
  Removing `Content-Length` after `WriteHeader` had copied it, which Node reported as a protocol error.
- **Test.** `TestHTTP2ResponsesAboveTheShareAreChargedToTheirTenants`, `TestErrorOfAnAdmittedWriteIsNotReset`, `TestAuthenticatedErrorsAboveTheShareKeepTheirStatus`, `TestLargeHTTP2ResponsesWithoutATokenAreLimited`.
- **Cost.** 25,000 unread advertisements take 173 MiB in place of 148. For 100,000 on an overloaded machine, runs took 257 to 324 MiB, and 216 to 302 MiB before: a running advertisement is still not charged.
- **Remainder, fixed later.** Reads were still reset if the common share and that of their tenant both filled while they ran. They are now [charged on arrival](running-advertisements-exceed-memory-limit.md),
  and an admitted read is never reset: `TestReadingHTTP2ClientsOfOneNamespaceGetNoStreamResets`.
