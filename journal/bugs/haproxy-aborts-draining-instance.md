# HAProxy cut off a large advertisement of a draining instance

**Found by.** The core tester (a model).

**How it showed.** With 200,000 refs and a client at 250 kB/s, `git push` failed 2.2 s after SIGTERM.

**Cause.** After its drain delay an instance closes its port. Its health checks then fail, and HAProxy aborts its attempts, also one whose response
has started and cannot be retried.

**Fix.** HAProxy discards an advertisement that fills its buffer, remembers the URL for 10 minutes, and requests it from the backends that do not
abort. There an attempt is retried after 5 s of silence.

**Test.** `TestHAProxyLeavesALargeAdvertisementToADrainingInstance`. `TestHAProxyRetriesALargeAdvertisementThatDoesNotStart` guards the failover.

**Notes.** Keeping the port open was rejected without a trial: other balancers rely on the refused connection, and the instance cannot know when
HAProxy has forwarded its buffers. Cost: one discarded advertisement per large repository in 10 minutes, and a failover of 5 s instead of 0.54 s for
those. A small write that outlasts the drain delay is still aborted, and then repeated with its key.
