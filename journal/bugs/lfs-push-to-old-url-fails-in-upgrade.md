# A Git LFS push to a former name failed during an upgrade

- **Found by:** a tester of changes (a model).
- **Symptom:** With a token in `http.OLD_URL.extraHeader`, the push failed with `could not read Username` once one transfer had reached an instance of 0.2.0.
- **Cause:** That setting does not cover the new name, and 0.2.0 ignores `Packlog-Authorization`. After its 401, git-lfs looked up a credential before every retry.
- **Fix:** The response sets `authenticated` for a Bearer token and a former name, so git-lfs repeats the transfer without a lookup.
  The push passed with 80% of the transfers on 0.2.0.
- **Open:** git-lfs repeats it without a pause for as long as it reaches 0.2.0, and a Basic credential in that setting still fails.
  0.2.0 needs `Authorization`, which is [a duplicate](lfs-duplicate-authorization.md) if the setting covers the host, and both clients send the same batch request.
  For another host no answer works: 0.2.0 accepts only the token itself, the client has none for that URL, and [a trace prints the response](lfs-trace-prints-token.md).
- **Tried:** The transfer URL `OLD.git/../../NEW.git/...`, which the setting covers and 0.2.0 redirects. The push passed with every transfer on 0.2.0.
  It was undone, because its costs outlast the upgrade: each such transfer is redirected, and a firewall may refuse a path with `..`.
- **Test:** `TestPreviousReleaseAcceptsAnLFSTransferForAFormerName` requires the push to pass, and expects the repetition as a failure.

**Since 0.4.0** no fleet mixes releases, so a transfer always relies on its own header, and the test is `TestLFSTransferForAFormerNameIsNotRepeated`.
