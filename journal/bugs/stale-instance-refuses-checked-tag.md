# An instance that had not seen the first ref rule refused the tag of a checked commit

- **Found by:** an independent model test of clients.
- **Symptom:** The push of an annotated tag got "required check is missing" for the ID of the tag object, although its commit had the check. A repetition succeeded.
- **Cause:** A push selects [the rule for annotated tags](required-check-refuses-annotated-tag.md) only if its basis has a ref rule, and a cached basis may be old.
- **Fix:** After that rejection from the log, the instance validates the push again on the state that rejected it.
- **Rejected:** Selecting the rule for every annotated tag, which stores each as a batch of merges. A fresh read before each such push would cost a round trip, and miss a rule that is set meanwhile.
- **Test:** `TestInstanceThatHasNotSeenTheRuleAcceptsTheTagOfACheckedCommit`.
- **Cost:** Only that push: a second upload, and the log keeps its rejected first attempt.
