# Running HTTP/2 advertisements exceed the memory limit

**Found by** the developers (models), as the remainder of [an earlier fix](reading-http2-clients-lose-responses.md). It is open.

**How it shows.** 100,000 concurrent unread ref advertisements of a client with a token took 257 to 324 MiB at a limit of 256 MiB, on an overloaded machine.

**Cause.** Unless the share for responses is already full, an advertisement is charged only when its response starts. Nothing bounds the handlers that wait for the store before that.

**Failed.** Charging each advertisement of a fetch to its tenant in `AdmitResponse`. That bounds the memory, but at that time the server cannot know whether a client will read.
Of the test's 200 reading clients, at a limit of 8 MiB, 15 were served, against 82 to 128 without the change. By calculation, 256 MiB would admit about 500 concurrent advertisements per tenant. It was not kept.

**Also seen.** Without the change, the other reading clients of that test fail too, with stream resets: both shares fill while their requests run.

**Test.** `TestRunningHTTP2AdvertisementsStayWithinTheMemoryLimit` is expected to fail. It counts running handlers at their estimated size, and measures no memory.
