# `verify` of release 0.4.0 reported new verdicts as damage

- **Found by:** an independent model test of the fixes to merges and token limits.
- **Symptom:** That `verify` exited with 5 after a merge whose source had changed, an annotated tag that its commit's check had admitted, or a rejection by `--max-refs` above 1,000 refs.
- **Cause:** It decides every stored operation again, without the three fields that select the new rules.
- **Fix:** The writer of a slot stores a form that gets the same verdict without them. A rejected merge gains a stale update of its source. A rejected quota loses its
  patterns, so it counts all refs. An accepted tag gains an empty batch of merges, which needs no check in 0.4.0. The current `verify` still checks the tag.
- **Rejected:** The empty batch in the upload, which a writer of 0.4.0 would accept without any check. A `Refusal` in place of a rejected push, which would end a keyed request.
- **Limit:** An upload keeps its form. If the slot of such a tag is lost, `repair` of 0.4.0 exits with 5 and changes nothing, and the current one rebuilds it.
  That was run once, as was a restore from that release's `backup create`, which kept the tag.
- **Test:** `TestMergeRequiresSourcesWithOnlyFastForwards`, `TestExactRefQuotaIsStoredForTheRulesOfTheLastRelease`, `TestCheckedTagIsStoredForTheRulesOfTheLastRelease`,
  and three tests `TestReleaseOfTheSameFormatVerifies...` with that release's binary.
- **Cost:** A few bytes in those slots. A push that has such a tag, and also sets a ref to its own value, makes concurrent merges repeat one attempt.
