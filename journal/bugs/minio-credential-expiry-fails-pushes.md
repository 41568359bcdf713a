# On MinIO, pushes failed when temporary credentials expired

**Found by** an independent model test of the code's assumptions. With credentials that lasted 6 s, about 1% of the pushes failed.

**Cause.** The SDK renews those of a `credential_process` only at their expiry, so requests in flight arrive too late. MinIO then answers `InvalidAccessKeyId`, and only the codes of AWS were retried.

**Fix.** `InvalidAccessKeyId` and `InvalidTokenId` renew the credentials and are retried, if those have an expiry. A wrong static key still fails at once.

**Cost.** Wrong temporary credentials fail only after [some retries](serve-waits-with-wrong-temporary-credentials.md).

**Test.** `TestUnknownKeyIsRenewedOnlyIfItIsTemporary`.
