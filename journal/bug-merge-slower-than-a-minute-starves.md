# A merge whose attempt takes over a minute can starve (open)

- **Found by:** the model that fixed the starvation of shorter merges.
- **Symptom:** A call whose every attempt takes 70 s does not finish while its branch gets a push every 5 s. Nothing is applied wrongly.
- **Cause:** Pushes yield to a losing merge for at most a minute.
- **Tried:** A limit of an hour. The merge finished, but a push waited 67 s. That wait grows with the attempt, and the shipped HAProxy file has timeouts of 90 s.
  It also applies once to a call that has ended. So one slow call would block its branch for as long as it had run, and the change was undone.
- **Why it stays:** The commits of an attempt name the tip from which it started, so it wins only if no push lands while it runs. Either a push waits that long,
  or a request is decided in parts, for which the log has no record.
- **Test:** `TestRequestThatIsSlowerThanTheLongestYieldIsMerged`, an expected failure.
