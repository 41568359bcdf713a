# A write rate failed a push of many Git LFS files

**Found by** an independent model test of access control.

**Symptom.** With `--max-writes-per-minute 60`, the manual's example, a push of 100 files failed after 9 s.

**Cause.** All 40 refused uploads got `Retry-After: 1`. They returned together, one passed, and git-lfs gives up after 8 retries.

**Fix.** Each refused upload gets its own retry time, up to 4 minutes ahead, one write later than necessary so that the push finds a write in the budget. The same push with git-lfs now succeeds in 42 s.

That was incomplete: an independent model test of the fix showed that the first upload of a later batch takes the spare write, in 12 of 17 larger pushes. So the first push after an upload now waits up to 10 s for the rate.

**Test.** `TestConcurrentUploadsAboveTheRateSucceedWithinTheRetriesOfGitLFS` and `TestOnlyThePushAfterUploadsWaitsForTheRate`.

**Cost.** After an abandoned push, the subject's refused uploads wait up to 4 minutes too long.
