# Git LFS transfers had two Authorization headers

- **Found by:** the reports tester (a model).
- **Symptom:** With the manual's `http.extraHeader`, nginx answered every transfer with 400.
- **Cause:** The batch response repeated the header, and git-lfs 3.7.1 adds its own to that.
- **Fix:** The response omits a Bearer token if the client is git-lfs and the transfer URL is under the URL that it was configured with. SSH
  remotes and redirected requests still get it. A Basic credential is still repeated, because it normally comes from a helper, and git-lfs
  repeats a transfer without bound after a 401 for a credential of its own. A header of another name was rejected, since release 0.2.0 would
  refuse it in a rolling upgrade.
- **Test:** `TestLFSWithAnExtraHeaderSendsOneCredential`, `TestActionOmitsOnlyTheHeaderThatGitLFSAddsItself`.
- **Cost:** In a rolling upgrade, a token from an old SSH server can fail at a new HTTP instance, and the command must be repeated.
