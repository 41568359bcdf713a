# The API confused two refs

- **Found by:** the api tester (a model), in the code.
- **Symptom:** Names that differ only in bytes that are not UTF-8 looked equal in `refs` and `events`. `GET R/refs/notes/x` returned
  `refs/notes/x` although a write to `notes/x` updates the branch, and `refs/refs/heads/main` replaced `main` in a read by its full name.
- **Cause:** JSON replaces such bytes with U+FFFD. The path has three documented forms, and the first match won.
- **Fix:** Such a name also appears in base64, as a path does. A full name takes precedence, after `R/refs/` and then after `R/`.
  Preferring the branch would let a token for branches replace `refs/pull/1/head`.
- **Undone:** Status 400 if both exist. Any branch `notes/x` then broke the documented read of `refs/notes/x`.
- **Test:** `TestRefNamesThatAreNotUTF8StayDistinct`, `TestRefOfAnotherCategoryDoesNotShadowABranch`.
