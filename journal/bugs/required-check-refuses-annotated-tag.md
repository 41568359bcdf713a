# A required check refused the annotated tag of a checked commit

- **Found by:** an independent model test of an agent platform's merges, feeds and webhooks.
- **Symptom:** The rejection named a check for the ID of the tag object.
- **Cause:** The rule used the new value, and not its peeled value, which validation also had not yet computed at its first evaluation.
- **Fix:** The checks of the commit suffice, and those of the tag object still do. Validation repeats such a rejection after it has peeled the tags.
- **Test:** `TestAnnotatedTagNeedsTheCheckOfItsCommit`.
- **Cost:** While release 0.4.0 runs too, an instance of it that writes the slot still rejects the tag. Readers and `verify` take the stored verdict, so the
  format is unchanged.
