# Exclusive periods

## Problem

On a store that [may overwrite a slot](bugs/minio-slot-overwritten.md), every slot was read back after 2 R and 100 ms. In a burst, a push waited for three read-backs, two thirds of [its time](time-table.md):
in its advertisement, before the next slot, and before `ok`. The p99 was 1.3-2.0 s on MinIO, and 1.2 s with the profile `ceph`. The limit with one read-back is about 470 ms.

## Decision

Only a write with other bytes destroys a slot, so a combiner prevents that write. [The manual](../docs/commit-protocol.md#exclusive-periods) has the rules.

**The tolerated delay.** The combiner sends slot n+1 at most a period P after it began to send n. A rival applies n later than that beginning, and proves n+1 absent P + D later, where D is its read-back delay.
So it finds n+1 unless that write takes effect later than D and about 1.5 R after it was sent. A read-back tolerates D and 0.5 R, less the time for which the rival held its proof. The margin is the rival's, so a slow combiner cannot extend it.

A second proposal of one slot is a rival of the first, whose write may still arrive. Writers without a `Guard` use `logguard.CreateSlot`: recovery and the fences of a restore. Repair and erasure run beside instances, so they also read slots back.
Two writers only replace slots that existed before, and wait for no period: the filling of gaps, and a restore.

## What each part gains

`commitload`, whose advertisement now waits like the server's. Push p99 in R of 55 ms, for the burst on cold instances, over 6-12 seeds.

| Parts, cumulative | `ceph` | `unknown` | MinIO |
|---|--:|--:|--:|
| None | 21.1 | 21.4 | 25.8 |
| Periods, and an empty claim beside the upload if the instance has just served a read | 13.9 | 14.9 | 17.6 |
| Also if the pack arrived at a cold instance, instead of the [baseline](baseline-listing.md) | 10.4 | 14.2 | 15.7 |
| Also at the advertisement, if the instance was just cold and has served another client | **9.7** | **9.8** | **10.3** |

A burst whose first slot is a claim takes about 10.5 R. If a direct write wins that slot, two slots are read back, and it takes 15-17 R. The later rows make that rare.

`burst-clones` on 32 cores, push p99 in ms:

| Code | MinIO | `ceph` | `unknown` |
|---|---|---|---|
| Before | 1,630; earlier 1,280-1,980 | earlier 1,170-1,210 | |
| Without the claim at the advertisement | 682, 698, 682 | 877, 614, 620 | 1,160, 940, 1,170 |
| All parts, on a host that withheld CPU time | 750, 814 | 582, 544 | 1,090 at an R of 78; 589 |

The last series began with runs at an R of 213-1,216 ms, which took 7-26 s with either code. The embedded store returned no user metadata, so with `unknown` each GET was confirmed by a listing, at $310-350 per million pushes instead of $87. The last row includes that fix.

**MinIO misses the aim of 600 ms:** [a quiet series](time-table.md#with-exclusive-periods) has a median of 623. In the last series above, its slowest pushes were spread over the burst. At p99, a slot write took 170-200 ms and the discovery of an upload 180-210, against 44 and 81-125 with `ceph`.
MinIO polls for each key's lock and reads a file for each listed key, on the cores that also serve the clones.

## The faults of a first prototype

It stated a fixed period of 1.5 s, and began every push with a claim.

| Fault | Cause | Remedy |
|---|---|---|
| Pushes starved while listings failed | Each takeover added a period | No period after another takeover, or before a listing has succeeded |
| A deletion took 9 s | On MinIO, its author probed at its own slow rate, and fell behind the faster log for good | A follower that finds only old slots catches up. The special first window of one slot is deleted. |
| A takeover took up to 2.35 s | The long period | A period of 7 R, renewed by empty slots |
| A quiet push cost 70% more | The claim and its listings | Only the signs above cause a claim, and one listing then ends the role |

The model, with the profile `ceph` and 40 instances, or 100 if a combiner fails. Latencies are in R.

| Load | p50 before | After | p99 before | After | $ per million before | After |
|---|--:|--:|--:|--:|--:|--:|
| 0.1 pushes a second | 18.2 | 18.2 | 23.0 | 23.3 | 34.6 | 34.8 |
| 1 | 18.6 | 18.2 | 25.8 | 25.9 | 44.6 | 45.9 |
| 3 | 17.7 | 6.5 | 24.2 | 25.2 | 48.7 | 54.5 |
| 10 | 17.9 | 5.7 | 22.3 | 16.9 | 29.9 | 33.2 |
| The combiner crashes | 17.0 | 9.1 | 28.0 | 22.0 | 25.8 | 29.0 |
| It becomes ten times slower | 16.6 | 5.5 | 28.0 | 25.9 | 25.0 | 32.1 |

With real processes, that profile and 40 instances, one run each, `single --rotate` cost $47 before and after, against the prototype's $80. `steady --rate 1` went from $74 to $65, and its slowest of 40 pushes from 1,230 to 1,460 ms.
A quiet push whose pack reaches a cold instance pays for one more slot and one listing of uploads, about $10 per million. With `ceph`, that listing replaces the baseline.

## Consequences

- A repair bounds the number of lost slots by the undecided uploads. That bound now allows for 6 empty slots beside each, and after the last.
- A writer no longer waits for the racing writes of a checkpoint's slot. Like a reader, it reads that slot once.
- The policy has one more parameter, `MaxExclusivePeriod`.

## Tests

`TestTakeoversOnAnOverwritingStoreLoseNoAcknowledgedPush` stalls six instances on a store that ignores every condition. With `TAKEOVER_SEEDS=300`, 18,567 of 24,000 pushes were acknowledged, and none was lost.
`TestExclusivePeriodToleratesTheSameDelayAsAReadBack` delays the combiner's write at each point of its period. `TestMutationsOfExclusivePeriodsAreDetected` removes the rival's wait, its margin and the combiner's deadline in turn, and those tests detect each.

## Second reading

This review is model-labelled. Each fault had a failing test first.

| Fault | Rule |
|---|---|
| A repair read back neither its own slots nor the one that it followed. Beside direct writes on a store that ignores every condition, 9 of 60 seeds lost an acknowledged push or left a detached slot. None failed beside a combiner. | `logguard.ReadBackSlot` precedes an append, and `CreateFinalSlot` follows it with another. All 120 seeds pass. |
| An erasure followed a slot that a push had overwritten, and erased that push | The same |
| Advertisements without a push wrote empty slots without bound: 30 for 15 cold instances. A repair allowed for 5, and for none after a direct write, so an event consumer could miss its reset. | A slot states the number of consecutive empty ones. No claim or renewal exceeds `MaxEmptySlotCount`, and a repair always allows for that. A burst after three unused claims therefore gets none. |
| An advertisement, such as that of `git push --dry-run`, wrote a slot of version 4 to a log of version 3 | It claims only an active repository whose log has version 4 |
| An instance whose reads took 3 s stated a period of 6.4 s, for which every other writer waited | A period is at most 2 s, which `CreateSlot` had assumed |

`AwaitFinalRefs` is sound, but not by the read-back delay, which differs between instances: every sync reads the last slot again.
An advertisement needs write access. Its claim waits for the check for a revocation, whose read overlaps the sync.
The empty slot before a large one is counted, but never refused. A restore copies slots without these rules, because no instance may run yet.

| Replaced check | Verdict |
|---|---|
| `TestSlowUploadBesideOneBusyInstanceCommitsInItsFirstWindow`: 4 or 8 slots instead of 2.5 s | **Weaker.** One of the 12 former cases now misses its first window. It takes 5.2 s instead of 6.7 s, and all others are faster too. `TestSlowUploadBesideOneBusyInstanceIsSentAtMostTwice` has the former workload. |
| `TestPushStoredBeforeTheStartOfTheCombinerTakesUnderFiveSeconds` | Stricter, but its known issue remains, and has an expected failure again |
| `commitload` allows for empty slots | As strict without periods, where the limit stays 0. With them, bursts have 1 against a limit of 2, and MinIO at 2 pushes a second has 120 against 160. |
