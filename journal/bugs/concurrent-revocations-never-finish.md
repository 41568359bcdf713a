# Concurrent revocations of expired tokens never finished

- **Found by:** a tester (a model) who reviewed the preceding fixes.
- **Symptom:** On MinIO, four `token revoke` commands wrote over 200 revisions in 40 s, and none exited.
- **Cause:** [Each waits to read its entry in two revisions](minio-revocation-overwritten.md), and each omitted the others' entries as expired.
- **Fix:** An entry that has expired at its own revocation time is written once, and not confirmed. A writer omits only entries that have expired
  at its own time, so two confirming writers cannot both omit the other's.
- **Test:** `TestConcurrentRevocationsOfExpiredTokensFinish`.
