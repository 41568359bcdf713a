# An API write yields to a merge for longer than HAProxy's timeout

- **Found by:** a model, as a lead. The wait was reproduced in virtual time, and not behind a real HAProxy.
- **Symptom:** A merge's attempt takes two minutes, and it has lost three times. A write to its branch then waits for over 90 s. Git gets keepalives, but an API call is silent, so the shipped HAProxy file ends it with 504.
  Had it waited, the merge would have made it stale. The merge's own caller must bypass that timeout.
- **Cause:** [The fix for the starvation of such merges](merge-slower-than-a-minute-starves.md). On 0.2.0 the write succeeded, and the merge never did.
- **Tried:** Ending every yield after 75 s. Merges with attempts of 2 and 12 minutes then starved again, in the test below and in `TestRequestThatIsSlowerThanTheLongestYieldIsMerged`. No limit can work: the attempt needs an unchanged
  ref for longer than the write may wait. Only cheaper repeated attempts would serve both.
- **Test:** `TestPushYieldsForLessThanTheTimeoutOfHAProxy`, an expected failure.

**Since 0.4.0** [reservations](../merge-reservations.md) replace the yield, which passed the test by rejecting the write. That was [a bug too](reservation-rejects-unchanged-ref.md), and since its fix the test is an expected failure again.
