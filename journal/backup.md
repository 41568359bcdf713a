# Native backups

## Problem

An rclone copy was always full, had to end within the grace period, and read logs at different times. At its measured rate, 400 million slots
took 9.5 days. [The format page](../docs/backup-format.md) has the resulting design, and [the manual](../docs/backup.md) its measurements.

## Finding the changed repositories

For 4 million repositories, computed at S3's prices; only the last row was built.

| Option | Requests per snapshot | Per month, every 5 minutes | Other costs |
|---|---:|---:|---|
| One LIST per log | 4,000,000 | $173,000 | |
| One GET of the next slot | 4,000,000 | $13,800 | 14 minutes with 256 in flight. It remains for buckets of earlier releases. |
| Flat listing of `log/` | 408,000 | $17,600 | Grows with history |
| Listing of `uploads/` and `due/` | hundreds | about $10 | Misses whatever was collected between two snapshots |
| A marker with each push | hundreds | about $10 | One more PUT per push |
| Change records from collection, which the backup deletes | hundreds | about $10 | Serves one backup; needs write access to the source; grows without a backup |
| **One head marker per repository, from collection** | **5,900, measured** | **$250** | One empty key per repository; a settling takes 17 PUT and LIST instead of 15, $24 a month |

The markers are state and not a queue. So any number of backups share them, `create` only reads, and the next snapshot finds what a faulty listing has omitted.
An overwritten marker would save the LIST, but a delayed copy of an old PUT could hide a change. Comparing slot numbers would miss a log that lost slots and reused
their numbers, so an entry holds a digest of the listed keys. That also makes uploads that a fork pins for ever cost no request.

## The index

1% of the names, at random, touch every leaf of 1,000 entries and 47% of leaves of 64, so a copy-on-write tree rewrites most of itself. With a
log-structured merge per range of names, such a snapshot of 100,000 repositories writes 1.05% of the bytes of a full one. It reads 2.3%, because it reads the whole index, and these
repositories have only 4.5 KB. Ranges, and not hashes, let each shard list its own markers, which bounds memory. A key per repository and snapshot would need no index, but a faulty listing would drop a repository.

## Pruning beside a snapshot

restic uses locks that expire by the clock. My first design copied the collector's fence, with which a daily prune would have restarted any snapshot that takes over a day. Putting the snapshot's
number in its blobs' keys needs no fence. Records are emptied and not deleted, since a paused process could otherwise commit a pruned number.
A restore holds nothing: a hold needs write access to the backup, and an abandoned one would keep purged secrets.

## Agreement between logs

Reading again every log that a captured slot names would never end while a template is being forked. So each step states a condition on the other log, and only an unmet one causes a read.
The rounds end in practice, not by proof: each needs a new fork or rename step inside the preceding round.

## Wrong guesses

- Keeping a repository's last intact state after the loss of a file would stop its backup for good, because a Git LFS object cannot be unregistered. The snapshot records the loss instead.
- I first restored one repository with its Git LFS objects in one operation. Their prefix holds the slot of the creation, which is not known before, and collection keeps a prefix without a creation. They now follow it.
- Workers need no claims. With random order and one GET per repository, four are over three times as fast as one.
