# A trace of git-lfs printed the token

- **Found by:** a tester of changes (a model).
- **Symptom:** With a credential helper, `GIT_CURL_VERBOSE=1` printed the token for each transfer.
- **Cause:** The batch response repeated the token. git-lfs prints JSON bodies, also under `GIT_TRACE`, and redacts only the header `Authorization: Basic`.
- **Fix:** git-lfs gets a credential for one object and operation. Instances share no secret, so it is signed with the scalar of the token's own
  Ed25519 signature, whose public key every instance can compute. It holds the token's claims, so expiry, revocation and the removal of a key apply to it.
  Only its author, a model, has reviewed this use of the scheme.
- **Wrong guesses:** That 0.2.0 printed no token: it did, split over two chunks of the response, where the search missed it. And that the credential can be
  omitted for the remote's own URL: behind a proxy that rewrites `Host` the client has none, and first uploads got 401 and were sent again.
- **Test:** `TestLFSTraceOmitsTheTokenOfACredentialHelper`, `TestLFSAcceptsATokenInTheURLBehindAProxyThatRewritesTheHost`,
  `TestTransferCredentialAllowsOnlyWhatItAndItsTokenState`, `TestTransferCredentialNeverGetsAChallengeAndIsOnlyForItsTransfer`.
- **Cost:** One signature per object, and one verification per transfer and key. git-lfs still prints a Bearer header that it sends itself.
