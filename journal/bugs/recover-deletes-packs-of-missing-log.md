# `recover` deleted the old packs of a repository whose whole log was missing

**Found by** an independent model test of the operator's tools, by reading.

**How it showed.** A month-old repository had lost every key under `log/`. `recover` deleted its packs as garbage, and exited with 0, although the defect was older than `--max-lag`.

**Cause.** It dates a defect by slots and checkpoints, and that name had none.

**Fix.** A key under `packs/` whose base is after the last stored slot also dates it, by its modification time, unless another name protects that key.

**Failed attempt.** Dating every upload too. A copy that had been served for weeks then reported damage for the orphaned upload of a fork that it had never had, and an existing test failed.

**Copies.** A copying tool gives every key a new modification time, and neither a pack nor its key holds one, so the first fix still deleted such packs.
Now a pack that proves a slot of a name without any is deleted only with evidence that it is recent: an upload that may be its input or announcement, which collection deletes after the grace period, or an original modification time.
Times count as original only if no log's first slot was stored over a minute after the time that it states. That evidence outlasts a run of `recover`, unlike `location/origin`. Each deleted pack of such a name is printed.

**Regression.** An independent model test found that the first message advised deleting the whole prefix, which can hold a fork's packs. It now lists only the keys that no other name protects: `TestRemedyForAMissingLogKeepsThePacksOfAFork`.

**Cost.** No request. A copy that lacks the log and the uploads of a new repository, but has its repack, gets exit code 5 until the operator deletes the printed keys.

**Tests.** `TestOldPacksWhoseSlotsAreAllMissingAreReportedAndKept`, `TestOldPacksWithoutALogAreKeptInACopyWithNewModificationTimes`, `TestCopyWithNewModificationTimesThatLacksTheLogOfANewRepositoryIsRecovered`.

**A later correction.** The advice said that no fork needs the printed keys, although a fork's log may be missing too. An independent model test of the fix found that. It now says to copy the other logs and run `recover` again first.

## The remainder: uploads, a first pack, Git LFS objects and forks

**How it showed.** `recover` still deleted, with exit code 0, an old repository that had only uploads, the pack of its first push, a pack beside its inputs, or Git LFS objects. It released the pin of an old fork whose log was missing, and wrote fences into that log.
The advice above was thus wrong for such a fork: the run that printed it had already deleted the fork's own pushes.

**Cause.** Keys without a date counted as recent by their kind. Those kinds do not prove it: collection leaves the uploads of a repository whose log is lost.

**Failed attempt.** I deleted such keys unasked if a time showed them to be recent: the modification time, or the one that rclone records, if first slots or the bucket's origin showed that times were original.
It recovered six real rclone copies under load without a report. But an independent model test made it delete old data in three ways: after a repack within a day, when every remaining log was older, and for the recent push of an old fork whose source's log was missing too.
The first two were regressions. A time dates a key, and never the log.

**Fix.** A name without a slot is damage if any key of it remains, or if it has an old pin. `recover` changes nothing of it until the operator copies the log or passes `--discard-missing-logs`.
That flag discards all such names at once, so it cannot take a source's packs from a fork that is still to be decided, and no key is deleted by hand any more. It keeps their objects while a damaged name has an unknown state, which may be that of a fork.
Times, also rclone's `X-Amz-Meta-Mtime`, now only prevent a deletion: they date the uploads of slots that are missing from the end of a log.

**Rejected.** Moving the keys to another prefix would keep exit code 0 for a copy that lacks an old repository, and hide objects from purges.

**Cost.** A copy during which a repository was created, which is usual on a busy bucket, gets exit code 5, and needs a second run with the flag. One GET for each upload of a missing slot.

**Tests.** `TestOldRepositoryWithoutItsLogIsKeptWhateverItsKeys`, `TestRecentOrSharedPackDoesNotShowThatAMissingLogIsRecent`, `TestFirstPushDuringACopyIsDiscardedOnlyOnRequest`, `TestAdviceForTwoMissingLogsKeepsTheForkOfTheDiscardedSource`,
`TestDiscardedSourceKeepsItsPacksWhileTheStateOfAForkIsUnknown`, `TestOldUploadsOfMissingSlotsAreKept`.

## The end of a log, in a copy without modification times

**How it showed.** A copy had lost the modification times, and lacked the last slots of an old log and all its checkpoints. `recover` took that for lag, and deleted the uploads of those slots.

**Why no rule can tell the two apart.** Neither an upload nor its key has a time of the server, and a client chooses the dates of commits. Push twice to a repository, wait a month, and lose those slots;
or wait a month, push twice, and copy the log before those slots. Both leave the same slots and the same uploads. So the choice must be the operator's.

**Fix.** If a pack proves a slot after the last stored one, that slot is over `--max-lag` older than the bucket's newest, and its key was stored over `--max-lag` after the time that it states, the repository is damage.
`--discard-missing-logs` recovers it as before. The rule only prevents deletions, and does not apply to a log that an interrupted run has truncated.

**What remains.** An upload whose base is the last stored slot proves no later slot, since a failed push leaves the same key. If a log lacked only that push, `recover` printed it as `possibly_lost` and deleted it, whatever its age. [A later fix](recover-rolls-back-old-gap.md) dates it in a copy with times, unless collection has fenced it.
Dating those uploads too kept that push. It was reverted, because that test's bucket equals one with a push that was interrupted before its slot, so every copy that retains such a key would have an intact repository reported as damaged.

**Cost.** One or two GETs for such a name. A lagging copy without times needs the flag if a repository that was idle for a day got pushes in two slots during the copy. So does any copy of a bucket whose slots were restored from a backup since then.

**Tests.** `TestOldUploadsOfMissingSlotsAreKeptInACopyWithoutTimes`, `TestLagAtTheEndOfALogIsRecovered`.

## A fork without a log, of a source whose log lags

**Found by** an independent model test of these fixes.

**How it showed.** The run that reported the fork as left unchanged deleted the source's last upload, which the fork had inherited. After the advised copy of the fork's log, the next run discarded the fork.

**Cause.** A name with an unknown state protects nothing, and the exception for that covered only sources without any log.

**Fix.** While such a name exists, every other name is recovered as before, but its undecided packs and Git LFS objects are fenced instead of deleted, like those that a known fork has inherited.

**Cost.** Those keys stayed only until the next collection, which [a later fix](collection-deletes-packs-of-fork-without-log.md) stops.

**Test.** `TestLaggingSourceKeepsTheUploadsThatAForkWithoutALogMayHaveInherited`.

## An interrupted run looked like a missing log

**Found by** an independent model review of the tests that the flag had changed.

**How it showed.** A run that rolled a name back to before its first slot was killed after deleting the slots. The next run reported the whole log as missing, and exited with 5. The seeded test hid this regression, because it always passed the flag.

**Fix.** A name that has the upload marker of an interrupted run is not reported. That run wrote the marker only after it had decided on the name. The tests pass the flag only if a dry run asks for it.

**Cost.** None. A run without the flag now also completes an interrupted run that had it, for the names that this had begun to change.

**Test.** The seeded test of a lagging replica in `internal/maintenance/replica_test.go`.
