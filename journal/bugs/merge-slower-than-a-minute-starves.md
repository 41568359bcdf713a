# A merge whose attempt took over a minute starved

- **Found by:** the model that fixed the starvation of shorter merges.
- **Symptom:** A call whose every attempt takes 70 s does not finish while its branch gets a push every 5 s. Nothing is applied wrongly.
- **Cause:** Pushes yield to a losing merge for at most a minute, and forget its losses after one.
- **Tried:** A limit of an hour. The merge finished, but a push waited 67 s. That wait grows with the attempt, and the shipped HAProxy file has timeouts of 90 s.
  It also applies once to a call that has ended. So one slow call would block its branch for as long as it had run, and the change was undone.
- **Fix:** The losses of an undecided request are remembered for an hour. After the third, a push waits past the minute for that one attempt, and only
  while the call renews its key in the queue, which expires within 30 s. A call that has outlived three such attempts is behind no shorter timeout.
- **Test:** `TestRequestThatIsSlowerThanTheLongestYieldIsMerged`, `TestPushStopsYieldingToASlowCallThatHasEnded`.
- **Cost:** That wait, with a sync and a listing per 1.5 s. An attempt beside older instances can still lose every time. The limit of an hour [was raised later](slow-merge-starves-behind-large-pushes.md).
