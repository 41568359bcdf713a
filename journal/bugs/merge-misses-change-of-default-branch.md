# A merge changed a denied path of a branch that had just become the default

- **Found by:** an independent model review of the fixes to token limits.
- **Symptom:** A token with `--deny-path` merged `main` into a branch, which became the default branch during the upload. It received the workflow of `main`.
- **Cause:** The check reads the default branch and the protected refs, but the push did not depend on the settings.
- **Fix:** It does if it moves the ref and one of its requests has denied paths. Release 0.4.0 knows that field. The call then checks again.
- **Test:** `TestMergeObeysDeniedPathsOfADefaultBranchThatChangesDuringTheUpload`.
- **Cost:** Any change of the settings costs such a merge one attempt.
