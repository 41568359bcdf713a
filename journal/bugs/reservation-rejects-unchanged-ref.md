# A reservation rejected a push whose ref never changed (partly open)

- **Found by:** an independent model test of outages of the store.
- **Symptom:** A merge could not store its pack, and kept its branch reserved. A push on a healthy instance was rejected as `stale` after 45 s, and the merge
  failed too.
- **Cause:** The wait for a reservation ended with a rejection.
- **Fix:** A push waits until the reservations that it found first have ended, and the log then decides it. A holder that has lost no race stops renewing after
  45 s. A push that holds contended memory proceeds after 45 s, because the merge may need that memory.
- **Still open:** A write waits as long as the merge's attempt lasts: 103.6 s behind one of 2 minutes. No rule can bound the wait, accept the push and finish a longer attempt.
  `TestPushYieldsForLessThanTheTimeoutOfHAProxy` has its former workload and limit again, and is expected to fail. A first change had loosened it.
- **Tried:** Letting a push proceed after 80 s. That test then failed in another way, as did four tests of slow merges, such as `TestRequestThatIsSlowerThanTheLongestYieldIsMerged`.
  Rejecting the push after 80 s passed that test, but is this bug again, and failed `TestRequestWithSlowAnnouncementsIsMergedBesideInstancesThatLoadCheckpoints`.
- **Test:** `TestPushIsAcceptedAfterTheMergeThatDelayedItFails`, `TestPushThatWaitsForAReservationDoesNotKeepContendedMemory`,
  `TestMergeThatOutlastsTheTimeoutOfHAProxyRejectsOnlyPushesThatItMakesStale`, `TestPushYieldsToASlowUploadOnlyUntilTheProxyEndsItsCall`,
  `TestPushYieldsBrieflyToMergeCallsThatPassThroughHAProxy`.
- **Cost:** A write can wait as long as a merge call lasts. That exceeds a proxy's timeout only if the merge's caller bypasses the proxy. A merge whose attempt
  takes over 45 s may lose one more attempt.
