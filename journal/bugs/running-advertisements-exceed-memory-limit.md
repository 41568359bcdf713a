# Running HTTP/2 advertisements exceed the memory limit (partly fixed)

**Found by** the developers (models), as the remainder of [an earlier fix](reading-http2-clients-lose-responses.md).

**How it showed.** At a limit of 256 MiB, 40,000 concurrent ref advertisements on 200 connections took 1,027 MiB while the store answered in 1 to 2 s. 12,555 of the reading clients got a stream reset.

**Cause.** An advertisement was charged only when its response started. Nothing bounded the handlers that waited for the store before that, and a response without room could only be reset.

**Fix.** From the third concurrent request of a connection on, a git or Git LFS read is charged to its tenant on arrival: to a quarter of the limit for such streams, and then to the memory of waiting requests.
Above both it gets 503 at once. It cannot wait, because a waiting handler is as large as a running one. The charge also covers its response, so it is never reset.

| 40,000 reads, one run each | Before | After |
|---|---|---|
| 2 cores for server and clients | 1,027 MiB, 12,555 resets | 259 MiB, no reset |
| 32 busy cores | 822 MiB, 17,149 resets | 489 and 569 MiB; 0 and 44 resets |

2,600 reads with a delay of 100 ms for flow control were all served.

**Still open.** net/http starts a handler for each stream before it can be refused. On many cores 20,000 of them queued on one lock, and their refusals can exceed the share for errors, which resets them.

**What failed.** Charging only the memory of waiting requests served 15 of the test's 200 clients; now 63 are served.
Pausing the reads of all sockets while 256 handlers awaited their admission gave 226 MiB for that load, but 302 MiB for 25,000 unread responses. It also delays other tenants' writes
without the instance knowing their arrival, which the check for [late writes](../../docs/guarantees.md#late-writes) relies on. It was not kept.

**Test.** `TestRunningHTTP2AdvertisementsStayWithinTheMemoryLimit`, `TestReadingHTTP2ClientsOfOneNamespaceGetNoStreamResets`. `TestRefusedHTTP2AdvertisementsStayWithinTheMemoryLimit` is expected to fail.
They count running handlers at their estimated size, and measure no memory.

**Cost.** Above about 7,600 running reads per GiB for one repository on multiplexed connections, further ones get 503. While the store was slow, 4,600 of the 40,000 were served, against 25,000 before.
