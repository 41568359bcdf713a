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

**Fix.** Only a time shows that a key is recent. That is its modification time, or the one that rclone records as `X-Amz-Meta-Mtime`, and only if first slots or the bucket's origin show that such times are original.
A pin dates a holder without any slot. Anything else is damage, until the operator copies the log or passes `--discard-missing-logs`. That flag discards all such names at once, so it cannot take a source's packs from a fork that is still to be decided,
and no key is deleted by hand any more. The same times date the uploads of slots that are missing from the end of a log.

**Wrong guess.** The first version doubted the times of every bucket without an origin whose logs were all under a minute old, and reported damage in a new bucket. There they now count if every first slot was stored within a second.
The replicas of two seeded tests had new times, unlike real ones, and 5 of their seeds reported damage. They now keep the times.

**Regressions.** An independent model test of this fix found two in rclone copies, which the code before it had reported as damage. An old repository that was repacked within a day had only recent keys, so a repack now counts as recent only beside a recent first upload.
And any key after the newest remaining slot counted as recent; it must now be within `--max-lag` of that slot, or of the present. That test also found that packs which a fork shares were never dated. `TestRecentOrSharedPackDoesNotShowThatAMissingLogIsRecent` has all three.

**Rejected.** Moving the keys to another prefix would keep exit code 0 for a copy that lacks an old repository, and hide objects from purges.

**Limit.** If a copy has lost the times, and lacks only the end of a log and all its checkpoints, nothing distinguishes that from lag. `recover` then prints and deletes the uploads of those slots.

**Cost.** One GET for each such key. A copy without original times that was taken during a first push gets exit code 5, and needs a second run with the flag. So does any such copy of a bucket that was once restored from a backup.

**Tests.** `TestOldRepositoryWithoutItsLogIsKeptWhateverItsKeys`, `TestAdviceForTwoMissingLogsKeepsTheForkOfTheDiscardedSource`, `TestOldUploadsOfMissingSlotsAreKept`,
`TestFirstPushDuringACopyIsDiscardedUnaskedOnlyIfItsTimeIsKnown`, `TestOriginDatesAFirstPushInABucketWhoseLogsAreAllNew`.
