# `recover` took a truncated or corrupt pack for an intact one

**Found by** an independent model test of the operator's tools.

**How it showed.** It exited with 0 and changed nothing, and clones kept failing.

**Cause.** It checked only that the key was listed.

**Fix.** A file that is too short counts as missing. So does one of the last `--max-lag` whose hash differs. One that the store cannot read makes its repository damaged, and changes nothing. Older files are not read, since no rollback would reach them; `verify` does that.

**Wrong guesses.** Hashing only the protected files missed the Git LFS objects of a former name, which a recreated rename needs. The random test of replicas showed that.
An unreadable file first counted as missing too. An independent model test of the fix then lost intact pushes to a minute of server errors for one key.

**Cost.** It reads the packs and Git LFS objects of the last day, and those logs twice.

**Test.** `TestRecentDamagedFileCountsAsMissing`, `TestUnreadableFileIsReportedAndNotDiscarded`.
