# `serve` waited forever with wrong temporary credentials

**Found by** a model that read [the fix for expiring credentials on MinIO](minio-credential-expiry-fails-pushes.md), which introduced it. An expired `AWS_SESSION_TOKEN` had the same effect in 0.4.0.

**Cause.** Both refusals were transient errors, and `serve` waits for an unavailable store. The manual says that it exits if the store refuses it.

**Fix.** Until the store has accepted a request of the process, only 8 such refusals are retried. Later they are retried as before, so an outage of the issuer ends no running instance.

**Cost.** A command whose first requests are more than 8 concurrent ones fails if its credentials expire at that moment.

**Test.** `TestRefusedCredentialsAreAnOutageOnlyAfterTheStoreHasAcceptedSome`.
