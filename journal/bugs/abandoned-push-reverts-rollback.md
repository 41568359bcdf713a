# An abandoned push reverted a rollback behind HAProxy

**Found by.** The known tester (a model).

**Symptom.** A push of 300 KiB waited in the socket of a paused instance. Its client was killed, repeated the push and rolled it back. The resumed
instance applied it again.

**Cause.** By default HAProxy keeps the server connection open after the client has closed, so the instance saw a new request with a waiting client.

**Fix.** `option abortonclose`. The close now follows the request in the socket, and cancels it while the resumed instance reads the log. HAProxy does
not retry a request whose client has closed.
The balancer of `packlog dev` had the same fault, and forwards the close too.

**Test.** `TestHAProxyForwardsTheCloseOfAClientAndDoesNotRetry`.

**Rejected or wrong.** An arrival time in a header would make safety depend on two clocks. Git echoes nothing from the advertisement that could date
the push, so a client that disappears without a close still looks like a waiting one.

**What remains.** The instance [detects its own pause](paused-socket-undoes-rollback.md). A request that waits in a proxy or in the network reaches it as the same bytes,
at the same time, as [a deliberate push after the rollback](resent-push-reverts-rollback.md). `TestPushThatWaitedInTheNetworkDoesNotUndoARollback` is expected to fail.
Only the sender knows when the request began. The prototype of that entry, which made git echo a nonce of its advertisement, would date a push, but broke pushes that work today.
An API call follows no advertisement. A time that a proxy adds omits the delay before that proxy.

**Cost.** A client that half-closes its connection gets no response through HAProxy, as on a direct connection.
