# Overload, timeouts and draining

## Admission

[One budget per instance](instance-budget.md) has since replaced these queues.

A storm on one repository must not delay another, and contention must not refuse a push.

| Option | Verdict |
|---|---|
| One semaphore | A request for a quiet repository waits behind the whole storm. Not built. |
| Round robin between repositories | It waits for one running request to end, which can be a slow 2 GiB push. |
| Round robin, and at most 3/4 of the capacity for one repository | Chosen. It starts at once. |

These were compared by reasoning, not by timing. The cost is that one repository alone cannot use the last quarter. The
end-to-end test stalls 12 pushes to one repository on an instance with capacity 4: three run, nine wait and receive
keepalives, a push to another repository and a clone complete meanwhile, and then all 12 get `ok`. Two stalled
repositories can still fill the capacity, until the idle timeout ends their requests.

The queue limit is per repository. A global one would let a storm turn other repositories' waits into refusals.

## Timeouts

`http.Server.ReadTimeout` and `WriteTimeout` limit a whole request, so they would end large transfers. Instead a deadline
is set for each read, and for each write of at most 256 KiB, and cleared afterwards. Without the clearing, a slow store
would cancel a request whose client did nothing wrong. Without the 256 KiB pieces, one large write would have to finish
within a single timeout. SSH has a longer default, because git connects before it compresses a push and is silent meanwhile.

## Full duplex

A queued push needs keepalives while its pack is unread, which HTTP/1 allows only with `EnableFullDuplex`.
Real proxies later ruled that out: see [when a response starts](response-timing.md).

Wrong guess: that net/http cleans up an unread body equally well in that mode. The pack reader stops before the last
chunk of a chunked body. net/http read that chunk after the handler, started its background read too late, and panicked
on the connection's next request. The push itself succeeded, so the tests passed; the panic was found in a log. The
handler now finishes the body itself. Reading that code showed a second fault: after a read timeout the connection was
kept, and the rest of the body would have been parsed as the next request. Such a connection is now aborted.

## Draining

`http.Server.Shutdown` alone can fail a push in two ways. It closes idle connections while a load balancer may be writing
a request to one, and it drops a request that arrives on a connection that was already accepted. Neither may be retried
for a POST. So an instance first fails `/readyz` and answers with `Connection: close` for the drain delay, then closes the
listener, waits 100 ms, and only then calls `Shutdown`.

Readiness ignores the store. An outage would make every instance unready at once, and clients would get the balancer's
error in place of one that names the cause.
