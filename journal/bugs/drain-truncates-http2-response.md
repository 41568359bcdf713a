# A stopping instance cut off the end of an HTTP/2 response, and exited with 0

**Found by.** The core tester (a model).

**How it showed.** A clone by a Go client at 100 kB/s over TLS failed with `unexpected EOF` after SIGTERM, minutes before `--drain-timeout`.

**Cause.** A closed HTTP/2 socket lingers until its output is delivered, but `Serve` did not wait for that. After the exit, the client's next
WINDOW_UPDATE got a reset, which discarded the rest.

**Fix.** The drain also waits until the lingering sockets have no unacknowledged output (Linux only). It does not wait for the client's close, because
an idle client never sends one.

**Test.** `TestDrainWaitsForTheEndOfAnHTTP2ResponseThatTheKernelHolds`.

**Notes.** A TLS client that has disappeared can delay the exit by `--idle-timeout`.
