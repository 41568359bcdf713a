# `erase-logs` exited with 0 in a restored bucket although a related log remained

**Found by** an independent model test of the operator's tools, by reading.

**How it showed.** A tenant's repository began under a name in another namespace, and that name is in use again. `namespace erase-logs` exits with 4 and names that log. In a restore of the bucket it exited with 0, and the tenant's actors and ref names remained there.

**Cause.** The erasure removes the creation that leads to the related log, so the key under `erasures/` is the only evidence. Snapshots did not hold it.

**Fix.** The index lists these keys with the links and periods, after all logs. The erasure no longer deletes them: a running snapshot could otherwise have the related log from before its erasure, and lack its record.

**The other kinds of key.** I compared every row of the storage format with a restore.

| Keys | Result |
|---|---|
| `purges/` | [Missed if no slot followed](snapshot-misses-purge-records.md) |
| Unchecked links | Omitted rightly. A restore compares every fork with its sources, and stores real links, which is the check that they ask for. That of an interrupted `repair` would only block collection. |
| Checkpoints, `latest`, `heads/`, `hints/`, `derived/`, `due/`, announcements | Rebuilt, or replaced by the restore's own markers |
| `location/`, `restore/`, `sweeps/`, `multipart/`, `probe/` | They describe one bucket |
| `subscriptions/`, `webhooks/` | Omitted, as the manual says |

**Cost.** One more LIST per snapshot, and about 70 bytes of its index per record. The empty records stay for good, and a repeated `erase-logs` appends an erasure to the related log too.

**Tests.** `TestErasureInARestoredBucketReportsTheRelatedLog`, `TestSnapshotThatHasARelatedLogFromBeforeItsErasureKeepsItsRecord`, `TestRestoreReplacesUncheckedLinksWithLinks`.
