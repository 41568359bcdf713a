# Settings, quotas and usage of namespaces

## Problem

A platform needed two tables for webhooks and quotas, and still stored 32 MB under a quota of 10 MB. Summing 300 repositories took about 980 store requests, and gave 0 or 60 MB
for one 20 MB pack whose source was deleted. The constraints: no state outside the bucket, no request for an idle tenant, and no further round trip or request for a push.

Only the chosen designs were built. The figures of the others are counts and estimates; those of the chosen ones come from the tests in `internal/service/tenant`, in virtual time.

## Distributing settings

| Option | A quiet push | A change, with 100,000 tenants | Verdict |
|---|---|---|---|
| One object per namespace, cached for 9 s | 1 more GET, also for a namespace without settings | 1 PUT | Refused |
| All settings in the revocation list | Nothing | About 6 MB per revision and instance; revisions are never deleted, so 300 GB in all | Refused |
| A second list with its own polling | 3 more requests on an idle instance | Small | Refused |
| 256 immutable shards, whose current keys are in the revocation list | Nothing; 1 GET per shard and instance after a change | About 400 tenants, and 3 KB of the list | Built |

The put-if-absent of the list's revision commits a change, so a crash before it changes nothing. A backup already holds the exported list, which now includes the settings; a restore keeps
the later of two settings, as it does for revocations. The first version lost 7 of 8 concurrent changes on a store that ignores the condition, in a test whose profile hid that defect. Such a store can also confirm two successors of one
version, so its readers and writers merge every stored version of a shard.

A review found three ways in which sharing the list did harm:

| Fault | Rule now |
|---|---|
| The index was a new field, which `token revoke` of 0.5.0 dropped. That lifted every setting, and the next change of a shard deleted its former content. | The index is a target that never expires, which 0.5.0 copies. A new format version would have made 0.5.0 advise deleting the revision. |
| One damaged shard kept all new revocations out of backups and restores. | An export omits only that shard, and reports it. |
| A revocation waited behind every queued change of settings on its instance: 15 s behind 50. | It waits for at most one. |

## Enforcing them

Checks in each transport would have missed a path: there are 14 callers of `StartWrite`. The one check is in `commit.Write.Commit`, for every write that has a credential to check. It is not a rule of the log,
because the settings are not in the log. The later steps of a rename have no credential, so they always finish. A merge got 504 at first, because another instance could still merge its stored request; its refusal now goes through the log.

## Measuring usage

| Option | Cost | Verdict |
|---|---|---|
| The slot's writer stores the repository's size | 1 more PUT per quiet push, and a crash loses it | Refused |
| Sweeps store it | No request per push, but a quota lags by the grace period, and earlier buckets need a migration | Refused |
| A cache that is checked against the listings of `uploads/` and `heads/`, as an incremental backup does | 4 requests for 30 or 300 unchanged repositories, and at most 6 more for a changed one | Built |

The cache needs no rule in collection, repair or backups, and the answer includes every confirmed write. Its cost: the first call reads each repository once, and every call lists the namespace.
The table is one object, of an estimated 50 bytes per repository; above some 100,000 repositories in one namespace it should be sharded.

**Who pays for a shared pack.** Billing the prefix that stores a pack would bill a tenant for a repository that it has deleted or transferred. Billing the first live holder in the bucket would make one tenant's usage
depend on another's deletions. So usage is the union of a namespace's own live files, and a fork into another namespace counts in both. A row lists only the files that a fork can have, including the attachments that a fork still has as packs.

## Quotas

Measuring before each write would add four round trips. Instead a write is compared with a stored total, whose GET overlaps with the read of the log, plus the instance's own later writes. After a write, its instance
measures within 3 s unless another has. So the total is valid at any age, and an idle namespace needs no refresh. Only a refusal waits for a measurement, so that a deletion frees its bytes at once.

| Namespace | Added requests of a quiet push | Added round trips |
|---|---:|---:|
| No quota, with or without settings | 0 | 0 |
| A quota | 8 and one read of the log, all but one in the background | 0 |

A fork, transfer or restore was charged its whole size, so a second fork of one template was refused although it adds nothing. Such a write now reads the table, and is charged the files that it lacks.

A shared counter would be exact, but the store has no compare-and-swap, and a log per namespace would serialize the pushes of all its repositories.

## Webhooks

Each tenant has its own receipts, connections and memory. A sweep only finds out whether events are undelivered, leaves a due marker, and hands the repository to that tenant's own queue. Waiting in the sweep, as for the fleet's receiver,
would let 16 repositories with a silent receiver stop all other work for 15 s. The secret is random and stored with the settings: one derived from the fleet's would need that flag, and could not be rotated alone.

A backup has the settings but no receipts, so a restore sent each tenant its whole history again. An import now moves the start of the subscription to its own time.
