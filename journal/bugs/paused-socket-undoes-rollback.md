# A write in the socket of a paused instance undid a rollback

**Found by** a review (by a model) of [the fix for abandoned pushes](abandoned-push-reverts-rollback.md).

**Symptom.** A push, merge or change of settings waited in the socket of a paused instance, and its client never closed the connection. It was repeated elsewhere and rolled back.
The resumed instance applied it again.

**Cause.** A request dated from the start of its handler, so [the check for stalled calls](stall-check-refuses-valid-writes.md) saw no stall.

**Fix.** The HTTP server records a heartbeat every 250 ms. A gap of 3 s is a pause, and for 2 s after it the search for a rollback dates each request from its start.
All other preconditions keep the handler's time, so a push that follows any other change of its ref during the pause applies.

**Test.** `TestPushThatWaitedInASocketDoesNotUndoARollback`, `TestPushAfterAPauseAppliesIfItUndoesNothing` and `TestDetectorReportsOnlyARecentPause`.

**Rejected.** `TCP_INFO` gives the time of a connection's last segment. That dates neither a request that exceeds the receive buffer nor one stream of HTTP/2.
It does tell [which requests are new](resumed-instance-refuses-new-writes.md), and those are exempt from the costs below.

**What remains.** A pause under 3 s, one that stops the monotonic clock, and a request that takes over 2 s to reach its handler after the pause. Creations, forks, renames and deletions
of repositories have [their own check](paused-lifecycle-call-applies-late.md): with the earlier time, a valid fork of a repository from that pause would get 404.

**Cost.** Four timer wakeups per second. A deliberate repetition of a change that was rolled back during the pause, or in about 5 s before it, fails in those 2 s and can be sent again.
So does a `restore-ref` after any change of its ref in that time. Both [were narrowed later](stall-check-refuses-valid-writes.md). A write in those 2 s may read the slots of the pause and of the 2 minutes before it.
