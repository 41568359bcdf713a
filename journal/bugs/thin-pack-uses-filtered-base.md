# A thin pack had a delta against a blob that the client's filter had omitted

- **Found by:** an independent model test of clients.
- **Symptom:** In a clone with `blob:limit=1m`, a commit shortened a 12 MB file to 2 KB. Its fetch made git download the omitted version, 15 MB instead of 2 KB. JGit and dulwich failed in every fetch.
- **Cause:** Of the filter's rules, only the depth applied to the bases of a thin pack. The same held for a blob that a fetch with `blob:none` named beside its commit.
- **Fix:** The rules on size and type apply to the bases of stored deltas, and to the client's versions for new ones. If bitmaps have supplied a much larger history than the response,
  the bases come from the changed paths instead, so that the filter does not read a row for every object.
- **Test:** `TestThinPackHasNoBaseThatTheFilterOmits`.
- **Cost:** An incremental fetch with such a filter reads the rows of its possible bases, and may compare the changed trees. None with `blob:none` alone.
