# GOAWAY truncated a large push advertisement on a slow link

**Found by.** The third tester of changes (a model).

**Symptom.** Over HTTP/2 at 100 KB/s, go-git failed with `unexpected EOF` on 10,000 refs.

**Cause.** [Closing the connection before a push](push-on-reused-connection.md) sends GOAWAY. net/http closes the socket 1 s after its last write,
and the client's next WINDOW_UPDATE caused a reset, which discarded the queued bytes.

**Fix.** A TLS socket that has sent 16 KiB stays half-open until its client closes it, for at most the idle timeout.

**Test.** `TestSlowClientReceivesTheResponseThatEndsAnHTTP2Connection`.

**Rejected or wrong.** Sending GOAWAY only to git would leave git exposed on a slower link.

**Cost.** Up to 1,024 lingering sockets, each with a goroutine. Further ones close at once.
