# `token create` took the server's limits from the config file

**Found by.** An independent model test of reads and configuration.

**How it showed.** With `max-lfs-object-size` of `serve` in the shared file, a token with `--max-blob-size 1KiB` stored a Git LFS object of 8 MiB, and no read token could be created.
With `subject` in that file, `token revoke --namespace NAME` failed, and `--namespace ""` revoked that subject.

**Cause.** The test for "is on the command line" also matched a value from the file. A configured subject yielded only to a token argument.

**Fix.** One function counts a flag's occurrences on the command line. Any target of `token revoke` there overrides the configured ones.

**Test.** `TestServerLimitsInTheConfigFileAreNotTokenLimits` and `TestRevocationTargetOnTheCommandLineOverridesAConfiguredOne`.

**Cost.** The two size limits of a token can come only from the command line.
