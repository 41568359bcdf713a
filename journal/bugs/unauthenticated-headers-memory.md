# Unfinished request headers took an instance past the memory limit

- **Found by** the stress tester (a model).
- **Symptom.** 4,000 connections without a token, each with 55 KiB of short header fields, took an instance with a limit of 1 GiB to 1.4 to 1.8 GiB.
- **Cause.** Admission starts in the handler. Nothing counted a connection before that, or between requests.
- **Fix.** `connlimit` bounds the connections without a running request, and separately those of them that have sent over 4 KiB. At either limit, a newcomer
  waits for the oldest holder, and closes it once it has held its slot for 2 s. That also covers TLS and SSH handshakes, and a refused
  request whose body never arrives.
- **Rejected.** `netutil.LimitListener` would let silent connections block all others for `--header-timeout`. Eviction without a minimum age would fail requests of an ordinary burst.
- **Tests.** `TestPendingConnectionsAreLimited` and `TestConnectionLimitFailsNoRequestOfBurst`.
- **Cost.** Beyond 2,048 idle connections per GiB, new connections close the oldest ones before `--idle-timeout`.
- **HTTP/2.** A finished stream whose response waited for flow control kept its header too. The handler now drops it (`TestRefusedHTTP2StreamKeepsNoHeaderWhileItWaitsForFlowControl`).
  Their goroutines [were bounded later](unauthenticated-http2-streams-memory.md).
