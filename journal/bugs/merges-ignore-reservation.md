# Merges ignored the reservation of a slow merge that they did not serve

- **Found by:** an independent model test of an agent platform's merges, feeds and webhooks.
- **Symptom:** A rebase of 2 s did not finish beside one call a second with `old`. The same held for a request from before a pruning beside any other merges.
- **Cause:** Every merge was exempt from reservations, because the queue should order them. A call with `old` is not in the queue, and no batch takes a request
  from before a pruning.
- **Fix:** A call that merges alone waits for the reservations before its own. A batch waits for a request from before a pruning, which itself waits for no
  call.
- **Rejected:** Making each batch wait for every holder that it does not serve. A renewal can arrive after its merge, and would then stop the queue for 10 s.
- **Test:** `TestSlowMergeFinishesBesideMergesWithOld`, `TestSlowMergeFromBeforeAPruningFinishesBesideOtherMerges`.
- **Cost:** Those calls wait.
