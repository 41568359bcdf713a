# One hung run of a `credential_process` disabled the instance

- **Found by** a tester of changes (a model). 0.2.0 has it too.
- **Symptom.** A command in the script hung once. Every request then hung or got 503 until that command ended, although a second run would have succeeded.
- **Cause.** After 60 s the SDK kills its shell, and waits for the end of the output pipe, which the command still holds. Every later renewal joined that wait.
- **Fix.** A retrieval that takes 60 s is abandoned, and the next one loads the AWS configuration again. The SDK's loader accepts no command builder, so the process group cannot be killed without reimplementing its profile chains.
- **Test.** `TestHungChildOfCredentialProcessDoesNotBlockLaterRetrievals`, `TestCredentialProcessRunsOnlyAfterExpiryOrInvalidation`.
- **Cost.** Each hung command and its pipe remain until it ends; at most one is added per minute.
