# A slow `credential_process` failed requests

- **Found by** the model that [bounded the wait for a renewal](credential-renewal-has-no-timeout.md), as a cost of that fix. No release has it.
- **Symptom.** While a process took 25 s to replace expired credentials, a push and an API read got "unavailable". On 0.2.0 both waited and succeeded.
- **Cause.** An attempt waited 5 s for the renewal, and the retries ended 10 s later. The SDK runs the process only once the old credentials have expired, so that happened at every renewal.
- **Fix.** If the chain of credentials has a process, also as the source of an assumed role, an attempt waits for the SDK's own timeout of 60 s. The URL signer still waits 5 s, since a clone can do without it.
- **Test.** `TestRequestWaitsForSlowCredentialProcess`.
- **Cost.** If the process hangs, a request fails after two attempts, in two minutes.
