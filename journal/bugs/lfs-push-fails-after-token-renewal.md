# A Git LFS push failed if its token expired during an upload

- **Found by:** a tester (a model) who reviewed the preceding fixes.
- **Symptom:** `verify` got 403, although the credential helper had a new token.
- **Cause:** The actions stated a lifetime of 24 hours. git-lfs repeats the batch request for an expired action, but not for a refused verification.
- **Fix:** They expire with the token, plus 4 s: git-lfs discards an action 5 s early, so it could otherwise not use a token with less time left.
- **Test:** `TestTransferActionsExpireWithTheirToken`.
