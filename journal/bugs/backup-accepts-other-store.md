# A backup accepted another store

**Found by** an independent model test of assumptions about stores, and one of backups.

**How it showed.** `create` exited with 0 for a store with the same bucket name at another endpoint, for any store that was once restored, and with `--full` or `--rescan` for any at all, even a mistyped, empty one. The next `prune` deleted the real data.

**Cause.** The source was identified by its URL, and three cases skipped even that.

**Fix.** A source must share history with the backup: some log must begin with the same stamp, which holds a writer's random ID. `create` checks that if the URL or the restore differs, and at the first log that contradicts its copy.
A restored store must match this backup's snapshot. A copy needs `--rescan` if it has another URL, or has another endpoint and lacks captured slots. An alias of the endpoint needs nothing.

**Wrong guesses.** A key with a bucket ID was the first plan. `create` may not write it, released buckets and snapshots lack it, and every copy would have it too. Comparing endpoints would refuse a proxy or a new host name.

**Cost.** None for an ordinary snapshot. An unrelated store cannot continue a backup any more; it needs a new prefix.

**Test.** `TestUnrelatedStoreIsRefused`, `TestEmptyStoreReplacesNoSnapshot`, `TestStoreThatWasRestoredFromAnotherBackupIsRefused`, `TestOtherEndpointNeedsARescanOnlyIfItLacksCapturedSlots`.
