# Each request to an old URL repeated a search per later rename

- **Found by** the fourth tester of growth (a model).
- **Symptom.** After 20 renames between two names, every `git ls-remote` of the first URL took 8.4 s and 624 store requests, also on a warm instance.
- **Cause.** [The check of the repository's identity](redirect-leads-to-unrelated-repository.md) took a sync and two searches of the log per rename, and cached no result.
- **Fix.** A repository caches the slot in which each rename created it, and the result of each backward search until its next
  creation or deletion. A name that recurs in a chain is not synced again if the state from the same call already shows that the repository
  arrived and left. The last step always uses a new sync.
- **Wrong guess.** One sync per name and call is not enough: a concurrent rename back to a name that was already read would look unfinished.
- **Test.** `TestRepeatedRedirectTakesFewerRequestsThanRenames`. `TestCachedRedirectFollowsLaterChanges` and
  `TestRedirectFollowsARenameToANameThatItHasAlreadyRead` check that the answer is fresh.
- **Cost.** Two cache entries per rename while the repository is in memory. The first request on an instance still searches, and each distinct name still takes a sync.
- **Open.** That first request takes about 34 store requests per rename. `TestFirstRedirectDoesNotSearchTheLogForEachRename` is expected to fail.
- **Failed attempts.** 18 renames add 612 requests, and the test allows 180. Switching to the cached scan of the whole log once the searches have read as many slots as it has gave 405, and at a sixteenth of that 334.
  Also taking each creation from that scan gave 235, but that version cached no result, and failed `TestRepeatedRedirectTakesFewerRequestsThanRenames`. The scan alone reads every slot of both names, so it costs more the more pushes lie between the renames. None was kept.
