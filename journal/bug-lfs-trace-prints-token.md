# A trace of git-lfs printed the token (open for other transfer URLs)

- **Found by:** a tester of changes (a model).
- **Symptom:** With a credential helper, `GIT_CURL_VERBOSE=1` printed the token for each transfer. With 0.2.0 it did not.
- **Cause:** [The token moved to `Packlog-Authorization`](bug-lfs-duplicate-authorization.md), and git-lfs redacts only `Authorization: Basic`.
- **Fix:** If the transfer URL is below the endpoint that the batch request named, that header omits a Basic credential, and git-lfs adds its own.
- **Open:** With a path prefix, a former name, upper-case letters or another host in `--public-url`, git-lfs may have no credential
  for the transfer URL, so the header still holds it. `Authorization`, which 0.2.0 used, fails behind nginx with `http.extraHeader`.
- **Test:** `TestLFSTraceOmitsTheTokenOfACredentialHelper`, whose subtest is an expected failure, and `TestOmittedCredentialGetsAChallengeOnlyWithoutAuthorization`.
- **Cost:** If a proxy redirects the remote's scheme, or rewrites its host to that of the transfer URL, the client needs a credential for the transfer URL.
