# An unreadable log delayed webhooks until collection

**Found by** an independent model test of clients, by reading.

**Symptom.** If two consecutive sweeps could not read a repository's log, its undelivered events waited for collection, a grace period later.

**Cause.** Only the two sweeps after a write look for its events, and only a failed delivery left a due marker.

**Fix.** A failed read of the log leaves that marker too.

**Test.** `TestDeliveryResumesAfterTheLogWasUnreadableForSeveralSweeps`.

**Cost.** One PUT per failed visit.
