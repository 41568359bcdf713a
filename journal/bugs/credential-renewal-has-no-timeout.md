# One unanswered request to STS blocked an instance for a minute

**Found by** the fleet tester (a model).

**Symptom.** Every request waited for 60 s, although STS would have answered the next call. The URL signer had the same wait.

**Cause.** Credentials were retrieved before the attempt's timer started, and all callers shared one renewal, which only the SDK's timeout ended.

**Fix.** A request to STS or a container's endpoint times out after 10 s of silence, and the SDK retries it. A store attempt or a signature waits 5 s for
a renewal. The attempt is then retried as usual, and the clone is served by the instance. The first retrieval of a process keeps its unlimited wait, since it may prompt a user.

**Test.** `TestStalledSTSRequestIsRetried`, `TestWaitForStalledRenewalTimesOut`.

**Cost.** One timer per store request. The first version [failed requests beside a slow `credential_process`](slow-credential-process-fails-requests.md).
