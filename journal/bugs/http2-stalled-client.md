# `--idle-timeout` never ended a stalled HTTP/2 client

- **Found by** the push tester (a model).
- **Symptom.** The clone of a stopped git was still in flight after 40 s with a timeout of 3 s, and the drain timed out.
- **Cause.** The write deadline of a stream only queues a reset, behind the blocked write to the socket.
- **Fix.** The server sets `HTTP2Config.WriteByteTimeout` to the idle timeout.
- **Test.** `TestIdleTimeoutEndsHTTP2ResponseToStalledSocket`.
- **Cost.** Two updates of the deadline for each write to an HTTP/2 socket.
