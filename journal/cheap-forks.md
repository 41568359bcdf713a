# A fork for each agent

## Problem

A load test made one fork per agent, with 30-80 ms per store request. Forks copied no object, and were still expensive:

| Workload | Before | Cause |
|---|---|---|
| A source with 100,000 branches | 11.3 MB kept and 560 ms of CPU for each fork | The refs were in slot 1, which is never deleted, and again in a ref table |
| A fork after each of 3,000 updates | A checkpoint of 1.8 MB; 6,077 requests to collect one fork; 171 MB of packs | The checkpoint listed every pin and every replaced pack. The collection read every fork. |
| A cold checkout of a fork | 7 times the bytes of its source's | A fork had no tree cache |
| A fork of one branch of a busy repository | It kept every agent's packs for good | One pin covered all packs, and a pruning dropped all or none |

Forks may belong to other tenants, so one rule limits every remedy: a fork must not serve an object that its source gained later.

## What each change gains

Each row is one run on a machine with a load of 90, so the CPU times are high. Each change moves only its own figure.

| Change | Before | After |
|---|---|---|
| `refs`, beside 100,000 branches | no such option | 1.9 KB kept, 16 ms of CPU. 14 requests, also beside 170,000. |
| A ref file | 11.3 MB kept; 18.6 MB written; 560 ms | 4.1 MB kept and written; 160 ms. `packlog-bench forks`: 10.4 MB, now 3.5. |
| Cohorts of retained packs, and packed pins | A cold listing reads 1.77 MB | 57 KB. The log grows by 2.9 MB, for the lists. |
| A fork's `gc` checks only recent pins | 6,077 requests | 90, of which about 10 read cohorts |
| The inherited tree cache, 30,000 files | Checkout: 12.5 MB in 5 round trips. Push: 8.5 MB in 6. | 3.5 MB in 3, and 1.7 MB in 5. The source: 3.5 MB in 3, and 3.0 MB in 5. |
| The same for the shape `monorepo`, 1,500 commits after its repack | | 5.9 MB in 3 round trips; the source 6.0 MB in 4 |
| Narrowing, 70 agents | The fork keeps 71 packs | It keeps 1, and copies nothing |

`packlog-bench forks --forks 3000 --rate 50 --main-rate 50 --idle-branches 0 --store-latency 1ms-2ms --head-only` has a larger source, and reached 1,421 updates.
Its cold listing read 90 KB, the collection took 85 requests, and the source kept 144 MB. The tests repeat the counts at 30 and 300 forks, and the size of the pins at 30,000.

A repository without a tree cache has a hint, which a fork lacks. In one run its fork read 4.2 MB for the source's 2.1.

## The ref file

| Option | Drawback |
|---|---|
| Keep the refs in slot 1, and let checkpoints point into that slot | One copy, but it is never deleted |
| Pin the source's ref table | Tables are caches, which are deleted without a fence. The fork's history would depend on another tenant's log, which may be erased. |
| Store the file as an entry of `Packs` | It would have the `AddedAt` of the source's pin, and so count as inherited. A purge would open it as a pack. |
| **A file under `packs/`, with a list of its own** | Every replay that reads refs must load it |

- Its key has a base, so the floor fences a paused fork as it does a push. A due marker covers a crash before the `create`.
- Loading the file in every read of a slot would have been the safe default, but pushes scan recent slots. So `verify`, `repair`, `recover`, backups, webhooks and the event feed load it, and a replay that forgets to do so panics.
- A lost file must not read as "no refs". A served state fails each read of its blocks. A replay goes on, because the file of an expired fork is gone, and marks the state. `repair` and backups refuse a marked state, and `recover` treats the file as a missing pack.
- The slot of the `create` is unknown when the file is written. Its refs have slot 0, and readers substitute that of the creation.
- A `reset` holds all refs, and ends the use of the file: a collector with the lost state might delete it.

## The tree cache

Reading the source's *current* layers would stay fast for good, but they hold later objects, and every lookup would need a second one for membership.
The layers of the pinned state need no such check. Pinning them would keep every rewritten upper layer, so they are not pinned.
A fork therefore keeps the lowest layer, which holds most files, until the source rebuilds that. After that it reads its live packs, as before.

## The checkpoint

| Option | Drawback |
|---|---|
| A file of pins and retained packs that only maintenance loads | About 60 files read the pins, and one that saw a partial list would release or miss a fork silently |
| Compact entries alone | The hashes of 3,400 retained keys are 109 KB |
| **Cohorts for the retained packs, and compressed differences for the pins** | The pins still take about 9 bytes each, and the random part of their names |

Cohorts already fail loudly where a list is not expanded. A cohort of 72 keeps the checkpoint under 100 KB. Eight are merged once, so a collection reads one slot for about 600 forks.
The members of a retained cohort lose their pins one by one, which a collapsed state cannot see. So it keeps the cohort until no pin is in its range, and an expansion drops the unpinned members.

Rereading the code showed one fault: a retained cohort can have the digest of an earlier live one. A delayed `unseal` would then have dropped its packs' protection.

## A fork of one branch

Selecting only segments at the fork would be better: the fork's state would be small from the start. But a push trusts that every object of a live pack has all its descendants,
and nothing records which segments are closed in that sense. After a repack of a backlog or a pruning, only a walk can prove it.

A pruning does that walk, and has the rules for concurrent pushes. So the fork inherits everything, and its first pruning drops the packs that hold little that it reaches. The source keeps those for a retention period anyway,
so a fork that is deleted earlier costs nothing more. The price is that each longer-lived fork of a busy source reads the index of every inherited pack once, and records the dropped IDs for purges.
That was tested with 70 packs, and not at the size of the busiest repository.

Narrowing needs no operation in the fork's log: the set of its live and pinned inherited packs only shrinks, so a delayed `unpin` is safe.

## What stays: the replaced packs

With a fork after each of 3,000 updates, the source stores 171 MB, against 9.4 MB without forks. The aim was 30 MB.

| Policy | Uploads | Merged packs | Segments | Total |
|---|---:|---:|---:|---:|
| Today's | 35 | 74 | 62 | 171 MB |
| A repack leaves a pinned segment alone until its other inputs are 4 times as large | 35 | 77 | 27 | 140 MB |
| Also, a pinned output of the first size class counts as one of the second | 35 | 74 | 27 | 135 MB |

[The patch](cheap-forks-pinned-compaction.patch) has both changes, and applies to the commit that adds it. It was not kept: it saves a fifth, the settled source grows from 9.4 to 12.5 MB,
and a pin between two slots would change the groups on which instances agree without messages.

No policy of this kind can reach the aim. A fork sees whole packs, and each of these forks has other objects than the next, so every upload must stay: 35 MB, besides the first segment and the current one.
Letting each fork copy its small packs only moves more bytes into the forks.

The aim needs forks that share the source's later segment, and see only a part of it. That takes a mask in every lookup by ID, abbreviation, bitmap and copy of a whole pack, where one omission serves another tenant's object.
It also takes three operations per fork to move it, and purges and backups of a fork that know of the masked objects. It was not built.

## Faults that a second reading found

| Fault | Cause | Rule now |
|---|---|---|
| A push could point a ref to a commit without its parent | A pruning that drops some inherited packs copies what the others refer to into a pack of the fork. The next pruning assumed, as before, that inherited packs refer only to each other, and dropped those copies. The first test never made a copy. | Every pruning that can drop an object keeps the closure of the remaining inherited packs. Keeping those packs closed among themselves would spare that walk, but would keep every merged pack with a commit of the default branch. |
| A snapshot lost packs of a fork whose log was damaged | A narrowing required only a later slot of the fork, which a damaged log cannot supply, while the source's manifest dropped the packs | It has the requirement of a release, so the last captured state gets its own copies |
| A purge of a deleted source could not remove an object that no fork had | A narrowed pin covers every member of a live cohort, and nothing unsealed the cohort of a deleted repository | Its collection unseals such a cohort |
| One lost key lost the refs of a fork, and the event feed then omitted them silently | The ref file is their only copy | `repair` repeats the fork on the source's state at the pin, and stores the result if its hash is that in the key. The feed fails until then. |
| The webhook of a fork with 1,024 to about 7,000 refs had no events | Delivery did not read the file | It does, if the refs may fit |

The model has no references between objects, and the earlier seeded tests rarely reach the ratio of 16. `TestRandomPruningsOfForksKeepLivePacksClosed` has commits of 100 files for that.
With the first fix reverted, 5 of its first 16 seeds fail. With the fix, 1,700 seeds of 25 steps passed.

A third reading found a gap in the first fix. If the store lost the pack with those copies, an exhaustive pruning dropped it and left an inherited commit without its parent,
or failed in every run. A pruning that drops an unreadable pack now walks the inherited packs, and drops them all if an object is missing.
It also found a race in the last fix: if another request loaded the file while a webhook's message was built, that had only the default branch, and was not marked as truncated.

`recover` takes the ref file of a fork that crashed before its creation for a sign of a missing log, as it does the upload of an unfinished first push, and stops the collection of the source.
That stays: a complete fork whose log the copy lacks leaves the same keys, and would lose its packs. Sweeps delete the file of a crashed fork after about two hours.

## Checks

- [forks-model.py](forks-model.py) checks a source and its fork with every interleaving of their steps, in 463,430 states, and fails without each of its ten rules.
- `TestRandomForkNetworksStayIntactAndIsolated` crosses forks of some refs with renames, deletions, restores, purges and prunings. The seeded tests of backups, `recover` and tenant removal have variants with the new thresholds at 1.
- One of those seeds found a fault that has nothing to do with forks: after `recover` had dropped the newest slot of the bucket, a second run took the copy for an older one, and exceeded `--max-lag`. It now reads the dropped slots too.
