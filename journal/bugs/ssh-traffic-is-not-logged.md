# Traffic over SSH was not logged

**Found by.** An independent model test of access control.

**How it showed.** The documented sum of traffic was 0 for a tenant that pushed and cloned 4 MiB over SSH.

**Cause.** The log line of an SSH command had no byte counts.

**Fix.** It has `bytes_read` and `bytes_written`. As over HTTP, they count the payload, without framing or encryption.

**Test.** `TestLogCountsTheBytesOfACommand`.

**Cost.** Two counters per SSH command.
