# A required check refused the annotated tag of a checked commit

- **Found by:** an independent model test of an agent platform's merges, feeds and webhooks.
- **Symptom:** The rejection named a check for the ID of the tag object.
- **Cause:** The rule used the new value, and not its peeled value, which validation also had not yet computed at its first evaluation.
- **Fix:** The checks of the commit suffice, and those of the tag object still do. Validation repeats such a rejection after it has peeled the tags.
- **Wrong guess:** That only `repair` decides stored operations again. `verify` does too, and an independent model test of this fix made it report a tag that release 0.4.0
  had rejected as damage. The push now selects the rule by a field, which that release drops from the slots that it writes.
- **Test:** `TestAnnotatedTagNeedsTheCheckOfItsCommit`, `TestVerdictOnAnAnnotatedTagFollowsFromItsStoredPush`.
- **Cost:** An instance of release 0.4.0 that writes the slot still rejects the tag. An accepted one is [stored for that release's rules](release-reports-new-verdicts-as-damage.md).
