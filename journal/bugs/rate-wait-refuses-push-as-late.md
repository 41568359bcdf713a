# A push that had waited for the write rate was refused as late

- **Found by:** an independent model test of changes.
- **Symptom:** A sequential client created a branch, deleted it and created it again, through a round-robin balancer. After a wait of 2 s or more for the rate that the instances share, the last push got "could undo a change".
- **Cause:** The push read no head of the log during that wait, so it looked like one on a paused instance, and the client's own deletion like a concurrent change.
- **Fix:** A push, an API write and a Git LFS upload read their first head while they wait for the rate, as they do in every other wait.
- **Test:** `TestPushThatWaitsForTheWriteRateIsNotLate`, `TestAPIWriteThatWaitsForTheWriteRateIsNotLate` and `TestLFSUploadThatWaitsForTheWriteRateIsNotLate`. Each fails if that wait is not watched.
- **Wrong guess:** That the API needed a change. Its test passed without it, because the watch of the unread body covers that wait. Only a `DELETE` has no such watch, and it needs the scope `admin`, which has no rate. The second watch was removed.
- **Cost:** One sync more if that wait lasts a round trip.
