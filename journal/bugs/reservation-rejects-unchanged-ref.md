# A reservation rejected a push whose ref never changed (partly open)

- **Found by:** an independent model test of outages of the store.
- **Symptom:** A merge could not store its pack, and kept its branch reserved. A push on a healthy instance was rejected as `stale` after 45 s, and the merge
  failed too.
- **Cause:** The wait for a reservation ended with a rejection.
- **Fix:** A push waits until the reservations that it found first have ended, and the log then decides it. A holder that has lost no race stops renewing after
  45 s. A push that holds contended memory proceeds after 45 s, because the merge may need that memory.
- **Second fix:** A write then waited as long as the merge's attempt lasted: 103.6 s behind one of 2 minutes. A push that has waited for 65 s now merges the holder's queue on its own instance,
  as any merge call may, and goes on waiting meanwhile. It is then `stale` because the ref has moved. That ends the wait if only the holder's instance or its link is slow.
- **Wrong guess:** That the merge alone suffices. The slow holder kept renewing the reservation of its decided request, and the next push waited for 134 s. After 65 s a push now also ignores such a holder.
- **Still open:** The attempt takes over 25 s on the push's instance too, or no other call may do the holder's work: a request from before a pruning, or the deletion of sources.
  No rule can bound that wait, accept the push and finish the attempt. `TestPushYieldsBrieflyToAMergeThatIsSlowOnEveryInstance` is expected to fail.
- **Tried:** Letting a push proceed after 80 s. `TestPushYieldsForLessThanTheTimeoutOfHAProxy` then failed in another way, as did four tests of slow merges, such as `TestRequestThatIsSlowerThanTheLongestYieldIsMerged`.
  Rejecting the push after 80 s passed that test, but is this bug again, and failed `TestRequestWithSlowAnnouncementsIsMergedBesideInstancesThatLoadCheckpoints`.
- **Test:** `TestPushIsAcceptedAfterTheMergeThatDelayedItFails`, `TestPushThatWaitsForAReservationDoesNotKeepContendedMemory`,
  `TestMergeThatOutlastsTheTimeoutOfHAProxyRejectsOnlyPushesThatItMakesStale`, `TestPushYieldsToASlowUploadOnlyUntilTheProxyEndsItsCall`,
  `TestPushYieldsBrieflyToMergeCallsThatPassThroughHAProxy`, `TestPushYieldsForLessThanTheTimeoutOfHAProxy`, `TestWaitingPushMergesNoRequestOfARevokedCredential`.
- **Cost:** A write can wait as long as a merge call lasts. That exceeds a proxy's timeout only if the merge's caller bypasses the proxy. A merge whose attempt
  takes over 45 s may lose one more attempt. After 65 s, each instance with a waiting push repeats the work of the merge.
