# A rebase of stacked sources applied a commit twice

- **Found by:** an independent model test of an agent platform's merges, feeds and webhooks.
- **Symptom:** One call with two sources that had the same commit under different IDs restored a deleted file, or conflicted. One call per source did not.
- **Cause:** Copies were sought only among stored commits. The batch's own were known only by the ID of their original.
- **Fix:** The batch's commits are candidates like stored ones, and the set of IDs is gone.
- **Test:** `TestRebaseOfStackedSourcesSkipsTheCommitsOfEarlierOnes`.
- **Cost:** None beyond that of [patch hashes](rebase-reapplies-squashed-commit.md).
