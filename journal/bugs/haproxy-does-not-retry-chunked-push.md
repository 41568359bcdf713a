# HAProxy did not retry a small push from libgit2

**Found by** an independent model test of the code's assumptions. A push of a few hundred bytes failed when its instance was killed.

**Cause.** libgit2 sends every push with chunked encoding, and only a `Content-Length` marked a write as small.

**Fix.** HAProxy waits for the end of a chunked write, or for more than 256 KiB of it, and then knows whether it is small.

**Cost.** An instance sees a larger chunked write, and so can refuse its token, only after its first 256 KiB.

**Test.** `TestHAProxyRetriesAChunkedPushOnlyUpToTheSizeLimit`.
