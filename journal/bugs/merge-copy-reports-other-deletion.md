# The copy of a merge call had another `deleted`

- **Found by:** the author of the fixes to `delete_sources` (a model), by reading them.
- **Symptom:** The first call deleted its source. Someone created that branch again, and a copy of the call lacked `deleted`. The reverse happened if someone deleted a kept source.
  The copy changed no ref.
- **Cause:** The deletion is a push of its own, after the merge, and no stored outcome said what the first answer was. A copy reported whether the branch existed then.
- **Fix:** Before it answers, a keyed call with `delete_sources` creates a key with one flag per source, beside its first copy. Every other copy returns those flags, and deletes nothing.
  One that has deleted a source which a concurrent copy reported as kept gets an unknown outcome.
- **Rejected:** Reporting whether the branch's first change after the request was its deletion. That is still wrong for a kept source that someone deletes, and reads every slot since the request.
- **Test:** `TestCopyReportsTheDeletionOfASourceThatWasCreatedAgain`, `TestCopyReportsNoDeletionOfAKeptSourceThatWasDeletedLater`, `TestPausedCallReportsTheDeletionThatItsCopyReported`.
- **Cost:** One conditional PUT and one round trip for a keyed call with `delete_sources`. A copy reads that key instead of the log. Release 0.4.0 neither reads nor collects it.
