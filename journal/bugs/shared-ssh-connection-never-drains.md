# A shared SSH connection never drained

**Found by** the fleet tester (a model).

**Symptom.** With `ControlMaster`, a stopping instance started commands until `--drain-timeout`, and then cut off pushes.

**Cause.** Draining only shortened the idle timeout.

**Fix.** A draining connection rejects sessions, and OpenSSH opens a new connection. The first session is still accepted, since a client that has just
connected has no fallback. A rejection does not restart the idle timeout.

**Test.** `TestDrainingConnectionAcceptsOnlyItsFirstSession`.

**Cost.** A client that shares a connection and does not reconnect gets an error before its command starts.
