# Leads on backups and recovery

Independent model tests left these leads. Those that were bugs have their own files.

| Lead | Result |
|---|---|
| Snapshots omit `erasures/` and unchecked links | [The first was a bug](bugs/backup-omits-erasure-records.md); so were [outdated purge records](bugs/snapshot-misses-purge-records.md) |
| `prune --keep-within` trusts the creating host's clock | [A bug](bugs/prune-trusts-host-clock.md) |
| `create` during `recover` | [A bug](bugs/snapshot-during-recover-hides-its-changes.md) |
| `repo create` on a prefix whose restore must be repeated | [A bug](bugs/repeated-restore-interleaves-logs.md), during the repetition |
| A lost Git LFS object under a pinned prefix is reported although nothing needs it | [A bug](bugs/backup-reports-unused-lfs-object.md) |
| A paused `create` stores a purged pack after `prune` | It does. No snapshot refers to that blob, and the next `prune` deletes it: `TestPruneDeletesThePurgedPackThatAnEarlierCreateStoredAfterThePreviousPrune`. The store cannot refuse a late PUT, and `create` has no permission to delete, so the manual's first step now ends the earlier commands. |
| Instances log `storing a hint failed` after a restore | [A bug](bugs/restore-logs-hint-failures.md), without effect on answers |
| A first snapshot of a bucket with links may omit inherited Git LFS objects | Nothing. The seeded test now ends each seed with a first snapshot. |
| `recover` after `repair` prints intact pushes as `possibly_lost` | Nothing on MinIO, since [it replays repaired slots](bugs/recover-ignores-repaired-slots.md) |
| On MinIO, `create` does not use the copy of a damaged list of revocations | Nothing, by reading: it reads the list with the code of the instances. It reports the damage, and keeps the last captured list. |
| Collection fails in a bucket that 0.2.0 served after an rclone restore | As intended: its message names `recover`. The upgrade steps now say so. |
| `recover` deletes the packs of a name without a log at any age | [A bug](bugs/recover-deletes-packs-of-missing-log.md), partly open |
| Ceph denies batch deletes under the shipped policy | [A bug](bugs/ceph-denies-deletes-under-shipped-policy.md) |
| `create --full` at another endpoint exits with 4 after a repair | As intended, against a mistyped store; its message names `--rescan`. The manual said that `--full` includes that flag, and no longer does. |

## The manual's procedures on MinIO

Each procedure of [recovery](../docs/recovery.md) ran as written on a repository with a fork and a Git LFS object, and ended with clones. Of the table of `repair`'s messages, only the last row ran. The copies were an rclone copy on a second server, and a site replica.

Two remedies for a lost pack failed if a fork had inherited it. With a clone, `verify` kept reporting the source, whose pin outlasts the fork's need by a grace period. With a backup, the final purge exited with 1 and advised `recover`, because it also collects the fork that is still damaged.
Both now end with the same two collections, which also passed with a former name and with a deleted fork. Zero for both periods makes `gc` a purge, which exits with 4 because the lost pack's objects are unknown; `--retention 0s` alone keeps a deleted repository for the grace period. So the steps pass `--grace 1s`.

The four remedies also passed with a corrupt pack, whose every read MinIO fails. The one with a clone then took several minutes, and `recover` needs the key deleted first, as its message says.

## Healing a restore of 0.4.0

Release 0.4.0 restored a fork of a damaged source, and this release's collection then deleted its packs. After `recover`, at once or 200 hours later, the fork stayed whole. `TestRecoveryProtectsTheForksThatARestoreHasLeftWithoutLinks` covers that.
