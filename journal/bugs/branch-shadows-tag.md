# A branch named tags/v1 replaced the tag v1 in reads

- **Found by:** the tester of known bugs (a model).
- **Symptom:** `revision=tags/v1` read a branch of that name, so a token for branches could change what readers of a protected tag got.
- **Cause:** Reads had their own list of candidates, with `refs/NAME` last, while writes used `refname.Qualify`.
- **Fix:** Reads try the result of `Qualify` first, and then the other candidates, as git does. `HEAD` means only the default branch.
- **Test:** `TestRevisionNamesTheRefThatAWriteUpdates`.
