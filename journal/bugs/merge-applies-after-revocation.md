# A delayed merge applied after its token was revoked

- **Found by:** the api tester (a model).
- **Symptom:** A paused call changed `main` 15 s after the revocation.
- **Cause:** Only pushes, commits and ref updates checked the credential again before their upload. Merges, Git LFS uploads and
  administrative writes did not.
- **Fix:** The request's context carries the check, and the log runs it before each upload of an operation that starts a change. The steps
  of a rename after its freeze are exempt.
- **Test:** `TestDelayedWriteIsRefusedAfterARevocation`.
