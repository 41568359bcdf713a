# On MinIO, a backup omitted a slot with damaged metadata

**Found by** a developer (a model), from a tester's lead.

**How it showed.** One bit flipped in `xl.meta` of the newest slot, which a checkpoint covered, so the repository stayed readable. `rclone` exited with 0. The restored repository lacked that push, and passed `verify`.

**Cause.** MinIO omits such a key from listings, and a log without its newest slot is a valid log. No copy can hold the slot, because MinIO fails its reads too.

**Fix.** The manual's backup ends with `verify` on the source, which [reads past the listed head](minio-verify-misses-damaged-head.md) and names the key. After `repair --force`, the next backup is complete.

**Wrong guess.** `repo list` alone does not detect it: it loads the checkpoint.

**What remains.** The check covers the repositories that `repo list` prints, so no deleted one.

**Test.** `TestManualBackupCheckDetectsASlotThatMinIOOmits` runs the manual's commands on MinIO.
