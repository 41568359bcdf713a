# Another call merged the stored request of a revoked subject

- **Found by:** the tester of known bugs (a model).
- **Symptom:** After a crash and a revocation, the next call to that branch merged the abandoned request.
- **Cause:** A stored request had only its actor, and nobody checked that.
- **Fix:** It also holds the token's ID and times. A call omits revoked requests from its batch, and checks the batch again before its
  upload. A request of release 0.2.0 is left to its own call.
- **Test:** `TestStoredMergeRequestIsNotMergedAfterARevocation`.
