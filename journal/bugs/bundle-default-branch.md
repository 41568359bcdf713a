# A bundle's default branch was chosen by alphabet

- **Found by:** a tester (a model).
- **Symptom:** An import chose `develop` over `master` if both had the value of `HEAD` and `main` had another. `git clone` prefers `init.defaultBranch`, and then `master`.
- **Cause:** Only the current default branch was preferred.
- **Fix:** `main` and `master` come next.
- **Wrong guess:** The report said that a first import prefers `develop` to `main`. That did not repeat: the import's push makes `main` the current default.
- **Test:** `TestBundlePrefersAConventionalDefaultBranch`.
