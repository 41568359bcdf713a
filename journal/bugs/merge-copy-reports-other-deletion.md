# The copy of a merge call has another `deleted` (open)

- **Found by:** the author of the fixes to `delete_sources` (a model), by reading them.
- **Symptom:** The first call deleted its source. Someone created that branch again, and a copy of the call lacked `deleted`. The reverse happens if someone deletes a kept source.
  The copy changes no ref.
- **Cause:** The deletion is a push of its own, after the merge, and no stored outcome says what the first answer was. A copy reports whether the branch exists now.
- **Considered, not built:** Reporting whether the branch's first change after the request was its deletion. That is still wrong for a kept source that someone deletes, and reads
  every slot since the request. A complete fix stores the flags once for all copies, also if nothing is deleted, which needs a new key and its collection.
- **Test:** `TestCopyReportsTheDeletionOfASourceThatWasCreatedAgain` is expected to fail.
