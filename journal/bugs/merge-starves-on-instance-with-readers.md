# A slow merge starved on an instance that also served reads

- **Found by:** a tester of changes (a model).
- **Symptom:** A call of 4 s got no answer in 90 s beside one committer, if its instance also listed refs twice a second.
- **Cause:** Pushes yield only to losses that are in the log. The reads kept the cached state fresh, so validation rejected each attempt before it was submitted.
- **Fix:** After a failed attempt, a merge is submitted even if validation finds it stale. The log rejects it by the usual rule.
- **Test:** `TestSlowRequestIsMergedOnAnInstanceWithReaders`.
- **Cost:** One upload and one logged rejection for each consecutive loss after the first, as on an instance without readers.
