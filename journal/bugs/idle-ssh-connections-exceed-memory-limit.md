# Idle SSH connections exceeded the memory limit

**Found by.** An independent model test of clients.

**How it showed.** 6,000 clients that kept their connections after a clone took 500 MiB under `--memory-limit 256MiB`. So did pushes that waited for their commands, at 80 KiB each.

**Cause.** A connection counted as one running request from its handshake on, so the limit on idle connections skipped it, and admission saw no request.

**Fix.** Each command is a request, and a connection without one is idle, as over HTTP. A push is charged until its commands arrive.

**Cost.** At the limit, a new connection replaces the oldest idle one. OpenSSH then connects again.

**Test.** `TestOnlyConnectionsWithoutACommandAreLimited`, which replaces a test that required an idle connection to survive, and `TestPushIsChargedWhileItWaitsForItsCommands`.
