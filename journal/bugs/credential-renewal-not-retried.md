# A failed renewal of AWS credentials was not retried

- **Found by** a model that read the code.
- **Symptom.** After `ExpiredToken`, one error of STS failed the request at once, as an internal error.
- **Cause.** Errors of the credentials provider had no class.
- **Fix.** Once the process has had credentials, such an error is transient. Before that it is an error of configuration, and still fails at once.
- **Test.** `TestOnlyFailedRenewalOfCredentialsIsTransient`, with a stub provider. It was not run against STS.
