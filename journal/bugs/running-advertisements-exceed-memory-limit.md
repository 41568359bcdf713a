# Running HTTP/2 advertisements exceed the memory limit (partly fixed)

**Found by** the developers (models), as the remainder of [an earlier fix](reading-http2-clients-lose-responses.md).

**How it showed.** At a limit of 256 MiB, 40,000 concurrent ref advertisements on 200 connections took 1,027 MiB while the store answered in 1 to 2 s. 12,555 of the reading clients got a stream reset.

**Cause.** An advertisement was charged only when its response started. Nothing bounded the handlers that waited for the store before that, and a response without room could only be reset.

**Fix.** From the third concurrent request of a connection on, a git or Git LFS read is charged to its tenant on arrival: 16 KiB of a quarter of the limit, or the memory of waiting requests if that is full or unread responses fill their share.
Above both it gets 503 at once. It cannot wait, because a waiting handler is as large as a running one. The charge also covers its response, so it is never reset.

| At 256 MiB, on 2 cores for server and clients | Before | After |
|---|---|---|
| 40,000 reads, with that slow store | 1,027 MiB, 12,555 resets | 389 and 578 MiB; 4,702 and 7,751 resets of refusals |
| 25,000 unread responses, five runs | 195 to 388 MiB, median 299 | 339 to 418 MiB, median 376 |

2,600 reads with a delay of 100 ms for flow control were all served.

**Still open.** net/http starts a handler for each stream before it can be refused. In one profile 20,000 of them queued on one lock, and their refusals can exceed the share for errors, which resets them.

**What failed.** Charging only the memory of waiting requests served 15 of the test's 200 clients; now 111 are served.
A charge of 32 KiB gave 259 MiB for the first row in one run. But a tester of changes (a model) then got 503 for a third of 3,000 listings, which had all been served within 200 MiB.
Pausing the reads of all sockets while 256 handlers awaited their admission gave, with 32 KiB and on 32 cores, 226 MiB for the first row, but 302 MiB for 25,000 unread responses. It also delays other tenants' writes
without the instance knowing their arrival, which the check for [late writes](../../docs/guarantees.md#late-writes) relies on. It was not kept.

**Test.** `TestRunningHTTP2AdvertisementsStayWithinTheMemoryLimit`, `TestReadingHTTP2ClientsOfOneNamespaceGetNoStreamResets`, `TestUnreadAdvertisementsDoNotUseTheShareOfRunningOnes`. `TestRefusedHTTP2AdvertisementsStayWithinTheMemoryLimit` is expected to fail.
They count running handlers at their estimated size, and measure no memory.

**Cost.** Above about 13,000 running reads per GiB for one repository on multiplexed connections, further ones get 503. While the store was slow, about 9,000 of the 40,000 were served, against 25,000 before.
The second row is worse: an admitted response that is never read now keeps its handler, where it was reset before.
