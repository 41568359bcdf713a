# `--idle-timeout` ended a download that made progress

- **Found by** the clients tester (a model).
- **Symptom.** A client that read 800 KiB per timeout was cut off, although 256 KiB should suffice.
- **Cause.** Linux wakes a blocked writer only when a third of its send buffer, of up to 4 MiB, is free.
- **Fix.** HTTP sockets set `TCP_NOTSENT_LOWAT` to 256 KiB.
- **Test.** `TestKernelQueuesFewUnsentBytes`.
- **Cost.** The kernel buffers less of a response, so a slow client keeps its request running for longer.
