# HTTP/2 streams without a token exceeded the memory limit

- **Found by** a developer (a model), from the code.
- **Symptom.** At a limit of 256 MiB, 150 connections of 250 refused requests each, with a flow-control window of 0, took 664 MiB. For `/metrics`, 20 connections took 456 MiB.
- **Cause.** Each stream keeps its goroutine until its response is sent. Admission does not see these requests, and `net/http` limits them only per connection.
- **Fix.** Streams of errors and of operational endpoints share an eighth of the limit until they close. Above it a new one is reset, except for two per connection. The same runs take 168 and 135 MiB.
- **Rejected.** Waiting for memory: the waiting goroutine is the memory. The request's context as the end of the charge: it ends before the stream does.
- **Test.** `TestUnauthenticatedHTTP2StreamsShareAMemoryLimit`.
- **Cost.** Two goroutines for each such response over HTTP/2.
- **What that left.** [Successful responses](unread-http2-responses-memory.md).
