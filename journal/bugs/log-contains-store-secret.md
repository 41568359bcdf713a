# The log held the store's secret key

**Found by** the fleet tester (a model).

**Symptom.** A `credential_process` printed a notice before its JSON, and the `error` field then held the secret key and the session token.

**Cause.** The SDK quotes the whole output in its parse error.

**Fix.** `retrieveCredentials`, which the URL signer now uses too, replaces that error. The SDK has no type for it, so its text is matched.

**Test.** `TestErrorsOmitOutputOfCredentialProcess`, which uses the SDK's own provider and so notices a change of that text.
