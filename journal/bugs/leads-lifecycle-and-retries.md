# Leads on names, purges and retries that were no bugs

Model-labelled.

| Lead | Evidence |
|---|---|
| A purge above 2 million objects was tested only with a small memory limit | With 2,510,003 objects and default flags, it copied two packs in 72 s on 4 cores, and named the fork that held the secret. `verify` passed. Purges of the deleted repository and its forks left no pack. |
| A purge's lists of object IDs have no bound | Only `packlog gc` builds them, and they are linear in the objects. That purge peaked at 1,256 MiB, and one of the deleted repository at 742 MiB. `verify` needed 1,501 MiB. |
| `transaction.run`, `commitOperation` and `createCopy` retry without a bound | They repeat only after `revalidate`, on a state at or above the validation floor. So each round needs a newly committed pruning step, fence, deletion or protection, and ends with its context. A bound would refuse a push for contention. |
| Paused merges got 500 or 504 during collection | A merge from a fork was paused at each of its first 18 store requests, while the fork was renamed or deleted and all names were collected with zero grace. All 36 got 200, or 404 if they had not read the fork yet. |
| `listPacksOfFormerNames` and `isCurrentSource` match by name | The first now follows pins, and the second is gone. |
| `set-default-branch refs/heads/HEAD` is accepted | The full name is unambiguous. Git pushes and clones that branch, and the API resolves `HEAD` to it. |
| HAProxy sends a request that ends its instance to 11 instances | No such request is known. HAProxy cannot tell it from one whose instances fail for other reasons, for which ten retries are promised. [Three were too few](../balancer-retries.md). |
| A push in flight can store a purged object again | So can any later push of a client that has the object. Sweeps collect a rejected one. |
| A body that stalls in HAProxy's buffer arrives as a new request | Its client is still waiting, as after any delay in the network. |
| `RestoreRef` skips `ConfirmRejection`, and a refused keyed fork to an unused name is not recorded | Both are recorded now; see `repoadmin/recorded_rejection_test.go`. |
| `OpenObjectsWithSourcePack` compares the slots of two logs | By reading: it returns nil for a renamed fork, the only case in which `OriginSlot` is from another log. |
| A stalled create or fork has no check after a stall of the store | By reading: `observeRepository` measures the stall after its read, so [the check](stalled-creation-undoes-deletion.md) covers it. |
| The case of [the stalled push to an old URL](old-url-push-reverts-rollback.md) ends in an error | Its pushes name no agent, and only git's follow a rename. With git's agent, the rollback holds. |
| Repeated purges of a repository with forks left 12,500 markers under `due/` | By reading: a purge writes one or two empty markers per related name, for writes in flight. They are due after an hour, and that sweep deletes them. |
