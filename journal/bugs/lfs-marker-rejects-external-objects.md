# Another clone's push made a push with `lfs.url` fail

- **Found by:** a tester (a model) who reviewed the preceding fixes.
- **Symptom:** After a second clone pushed a README, the first clone's complete push got `missing Git LFS objects`.
- **Cause:** [The marker of `locks/verify`](lfs-check-rejects-complete-push.md) applied to every push of its subject.
- **Fix:** It names the subject, the ref and the ref's current value, so it applies only to the push that it announces. git-lfs sends one request per ref, so a push checks only its first.
- **Test:** `TestPushOfAnotherCloneDoesNotMakeLFSObjectsRequired`.
- **Cost:** One sync per `locks/verify` in a repository without objects. If a clone's first push has no pointers, an omission in its second now gets only a warning:
  those requests equal the two clones' above.
- **No bug:** Markers of a name that never became a repository are collected, since each sweep lists all of `derived/` (by reading `maintenance/sweep.go`).
