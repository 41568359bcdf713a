# HAProxy did not retry a revocation

**Found by** a model that compared the configuration with the manual, which promises a retry for every small API write. With a mock instance that crashed, `POST /api/v1/revocations` failed.

**Cause.** The list of writes had only paths below `/api/v1/repositories`.

**Fix.** It has that path too. The endpoint honors the idempotency key that HAProxy adds.

**Cost.** None.

**Test.** `TestHAProxyRetriesEveryAPIWriteWithOneKey`.
