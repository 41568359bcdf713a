# A push over SSH failed when its Git LFS token expired

- **Found by:** the second clients tester (a model).
- **Symptom:** Uploads that outlasted the token of `git-lfs-authenticate` ended with "the token expired", although the SSH credential was valid.
- **Cause:** The actions repeated that token without `expires_in`. git-lfs repeats a refused upload with a new token, but not a refused verification.
- **Fix:** Those actions expire with the token, so git-lfs sends a new batch request in place of the verification.
- **Test:** `TestActionsExpireWithAnSSHToken`.
