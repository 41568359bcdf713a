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

**Limit.** An old repository that has only uploads, or only the pack of its first push, has the same keys as a copy during that push, which must be recovered. Those are deleted, and printed as `possibly_lost` or by key.

**Cost.** No request. A copy that lacks the log and the uploads of a new repository, but has its repack, gets exit code 5 until the operator deletes the printed keys.

**Tests.** `TestOldPacksWhoseSlotsAreAllMissingAreReportedAndKept`, `TestOldPacksWithoutALogAreKeptInACopyWithNewModificationTimes`, `TestCopyWithNewModificationTimesThatLacksTheLogOfANewRepositoryIsRecovered`.

**A later correction.** The advice said that no fork needs the printed keys, although a fork's log may be missing too. An independent model test of the fix found that. It now says to copy the other logs and run `recover` again first.
