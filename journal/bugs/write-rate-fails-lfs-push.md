# A write rate failed a push of many Git LFS files

**Found by** an independent model test of access control.

**Symptom.** With `--max-writes-per-minute 60`, the manual's example, a push of 100 files failed after 9 s.

**Cause.** All 40 refused uploads got `Retry-After: 1`. They returned together, one passed, and git-lfs gives up after 8 retries.

**Fix.** Each refused upload gets its own retry time, up to 4 minutes ahead, one write later than necessary so that the push finds a write in the budget. The same push with git-lfs now succeeds in 42 s.

**Test.** `TestConcurrentUploadsAboveTheRateSucceedWithinTheRetriesOfGitLFS`.

**Cost.** After an abandoned push, the subject's refused uploads wait up to 4 minutes too long.
