# A merge was `up_to_date` because another call had squashed its source

- **Found by:** an independent model test of an agent platform's merges, feeds and webhooks.
- **Symptom:** A call with the method `merge` answered `up_to_date` and deleted its source, although the target lacked its commits.
- **Cause:** A source that any call had merged since the observed slot counted as up to date, so that no revert of a squash was undone.
- **Fix:** The source is always merged in memory. `up_to_date` is that merge's result. If it would change the target again, the request gets 409 `stale`, as it
  already did on arrival.
- **Test:** `TestMergeIsNotUpToDateAfterAConcurrentSquash`.
- **Cost:** Two concurrent calls for one source with different methods can refuse one of them.
