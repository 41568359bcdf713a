# A merge got status 500 or 504 during a deletion or a purge

- **Found by:** a tester (a model), under load; the other variants by a test that pauses the call before each store request.
- **Symptom:** A merge from another repository got 500 `object not found` or 400 `missing necessary objects` if its source or target was
  deleted meanwhile, and 504 under purges, although its outcome was known.
- **Cause:** A missing object was reported without asking why it was missing. The copy was repeated only twice, however many prunings removed it.
  A conflict's paths are computed again after the decision, from a copy that no ref protects. The rule that a copy of a request gets 504 after a
  rewind also applied to the first call.
- **Fix:** A missing object is compared with fresh states: a deleted target gives 409 `stale`, and a deleted or pruned source 404. If the request
  is queued, the log decides that refusal. Each new pruning resets the retry count. A conflict whose commits are gone is reported without paths.
  Any other missing object is damage, and stays an error.
- **Wrong guess:** That an absent source is always a pruned one. `TestPreviousReleaseDoesNotDecideAnUnchangingMergeAgain` failed, so a queued request is refused only after a pruning.
- **Test:** `internal/service/merge/deletion_test.go`.
- **Cost:** Two syncs and a lookup after such a failure. Under continuous purges a call repeats until its client leaves.
