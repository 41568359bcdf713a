# `recover` deleted the old packs of a repository whose whole log was missing (partly open)

**Found by** an independent model test of the operator's tools, by reading.

**How it showed.** A month-old repository had lost every key under `log/`. `recover` deleted its packs as garbage, and exited with 0, although the defect was older than `--max-lag`.

**Cause.** It dates a defect by slots and checkpoints, and that name had none.

**Fix.** A key under `packs/` whose base is after the last stored slot also dates it, by its modification time, unless another name protects that key.

**Failed attempt.** Dating every upload too. A copy that had been served for weeks then reported damage for the orphaned upload of a fork that it had never had, and an existing test failed.

**What remains.** A copying tool gives every key a new modification time, and neither a pack nor its key holds one. Such a copy then has the same keys as one that listed `log/` just before a repository was created and repacked, which is lag and must be recovered.

**Cost.** None.

**Tests.** `TestOldPacksWhoseSlotsAreAllMissingAreReportedAndKept`. `TestOldPacksWithoutALogAreKeptInACopyWithNewModificationTimes` is expected to fail.
