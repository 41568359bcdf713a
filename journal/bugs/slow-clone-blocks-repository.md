# One slow clone and one large push blocked a repository's fetches

- **Found by** the stress tester (a model).
- **Symptom.** A push that needed its repository's whole share of memory waited for the end of a clone at 500 kB/s. Other fetches queued behind it and got 503, with 5% of the memory reserved.
- **Cause.** The whole share was granted only to a repository that held nothing, only the head of a queue was considered, and a response gave up its memory only while a quarter was reserved.
- **Fix.** A [claim](sibling-push-starvation.md) does not wait for the last 1/16 of a pool, and the leases behind it may pass it within the repository's 3/4.
  A waiting lease makes memory contended. A write to a socket cannot be interrupted, so a response writes directly only while at most that 1/16 is reserved.
  Above it, a goroutine writes, and the producer moves on to the spool as soon as memory is contended.
- **Test.** `TestLargeWaiterDoesNotBlockItsRepositoryBehindLongLease`, `TestLargestLeaseDoesNotWaitForNegligibleLease`, `TestWaitingRequestUnblocksProducerOfStalledClient`.
- **Cost.** While between 1/16 and 1/4 of the working memory is reserved, responses pay the copy and the wake-ups that they already paid above 1/4. Not measured.
