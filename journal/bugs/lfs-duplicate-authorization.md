# Git LFS transfers had two Authorization headers

- **Found by:** the reports tester, and again by the second clients tester (models).
- **Symptom:** With a credential in `http.extraHeader`, nginx answered every transfer with 400.
- **Cause:** The batch response repeated the header, and git-lfs 3.7.1 adds its own to that. It also adds it again to a redirected request.
- **Fix:** git-lfs gets the credential in `Packlog-Authorization` ([now](lfs-transfer-fails-beside-previous-build.md) `Packlog-Transfer-Authorization`), and the batch request for a former name is answered without a redirect.
  The response omits `authenticated`, so git-lfs still has its own credential for release 0.2.0, which ignores that header. A refusal
  has status 403, because git-lfs repeats a transfer without bound after a 401 for a helper's credential.
- **Wrong guess:** That the server can tell when git-lfs adds the header. The first fix omitted a Bearer token if the batch URL equalled the
  transfer URL, which missed Basic credentials, upper-case letters, path prefixes and renames.
- **Test:** `TestLFSWithAnExtraHeaderSendsOneCredential`, `TestTransferCredentialNeverGetsAChallengeAndIsOnlyForItsTransfer`.
- **Cost:** In a rolling upgrade, an instance of 0.2.0 can answer a first transfer with 401, which git-lfs repeats. It fails there if the
  client has no credential for the transfer URL, as when `--public-url` has another host than the remote.
