# A token whose subject had an address could not merge

- **Found by:** the reports tester (a model).
- **Symptom:** Every merge, and every commit without an author, got 400 for the subject `Name <address>`.
- **Cause:** The subject became the author's name unchanged.
- **Fix:** Its angle brackets are removed, as git does.
- **Test:** `TestSubjectWithAnAddressCanBeTheAuthor`.
