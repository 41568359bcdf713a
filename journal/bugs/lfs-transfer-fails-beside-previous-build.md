# A Git LFS transfer failed beside the previous build

- **Found by:** a tester (a model) who reviewed the preceding fixes.
- **Symptom:** With one instance of commit 80496d5 behind the balancer, a push of 30 objects exited with 1.
- **Cause:** The transfer credential reused the header `Packlog-Authorization`, and each build refused the other's value despite a valid `Authorization`.
- **Fix:** It has its own header, `Packlog-Transfer-Authorization`. Each build ignores the other's header, and git-lfs then sends its own credential, as it does to 0.2.0.
  So [the limit with 0.2.0](lfs-push-to-old-url-fails-in-upgrade.md) applies beside that commit too.
- **Test:** `TestLFSTransferIgnoresTheFormerCredentialHeader`.
