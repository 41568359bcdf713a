# Unread HTTP/2 responses exceeded the memory limit

- **Found by** a developer (a model), from the code, and then measured.
- **Symptom.** At a limit of 256 MiB, 100 connections of 250 advertisements each, with a flow-control window of 0, took 447 MiB. 5,000 connections of one took 293 MiB.
- **Cause.** A small response fits the buffer of `net/http`, so its handler returns and its admission ends. Its stream stays, and its connection is protected from eviction.
- **Fix.** Such streams and their connections share an eighth of the limit, apart from that of errors, so that a client without a token cannot use it up. Above it a stream is
  reset, except for two per connection, and the connection counts as idle. Long URLs are now charged too. The same runs take 148 and 197 MiB, and 100,000 streams at once 230 MiB.
  Clients that read 100,000 responses at once got no reset.
- **What failed.** A share of a quarter: 100,000 streams at once took 265 MiB.
- **Rejected.** Refusing before the handler, which would spare the results of writes: a burst passes that check before any of its responses is charged.
- **Test.** `TestUnreadHTTP2ResponsesShareAMemoryLimit`, `TestConnectionsWithUnreadHTTP2ResponsesAreLimited`.
- **Cost.** Two goroutines for each response over HTTP/2. The resets also hit clients that read, and [were replaced](reading-http2-clients-lose-responses.md).
