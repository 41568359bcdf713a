# Seeded simulation

**Problem.** The unit tests pause one instance at one request. The rules of collection had been model-checked, but not together with
readers, batching, re-announcement, deletion or forks, and not as code. A cluster run reaches those interleavings rarely and cannot replay them.

## Design

| Choice | Why | Alternative |
|---|---|---|
| Each request sleeps for its own random latency in `testing/synctest` | The code runs unchanged, timers and hedges included. | A central scheduler must reimplement time. Not built. |
| Each draw comes from a generator keyed by seed, instance, request and count | A draw does not depend on the order of goroutines within one instant. | One shared generator. Not built. |
| The model checks outcomes and knows no floor | A rule that is wrong in the design is caught too. | A copy of the rules would catch each mutation at once, and prove little. |
| Each seed drops some operations and faults and favors others | Rare states need a skewed mix. | |

A seed cost 32 ms of CPU before bursts were added, and 44 to 63 ms with them on an overloaded machine. One profile put 23% in stack
growth, so I raised the runtime's initial stack size: 200 seeds took 6.7 s against 6.4 s, and I removed it.

## Replay

All on one processor with the garbage collector off, on an overloaded machine.

| Change | Seeds whose two traces differed |
|---|---|
| Keyed generators, seeded nonces and retry jitter | 4 of 100: the runtime fires timers of one instant, such as 32 hedges, in random order |
| A delay of under 0.1 ms before each store call, keyed by key, size and time | Worse: equal calls got equal delays, and a size depended on a nonce |
| The same delay, keyed by key and count | 0 of 480 |
| Later code, with bursts; expired announcements resolved in key order, not map order | 6 of 150. Those that I examined differed in cache misses: eviction depends on random hash seeds. |
| A 64-byte cache in place of the 16 KiB one | No better |
| No cache fills up; an urgent pack read never takes a queue slot, which a `select` had decided at random | 0 of 150 (2 of 114 before the second change) |

The runtime can still preempt a goroutine when the process stalls for 10 ms. I first blamed that for the last three causes, wrongly.
[deterministic-replay.md](deterministic-replay.md) has two later causes, and the present test.

## Faults found

Each has a regression test. None lost a confirmed push or a live object.

| Check | First seed | Cause | Fix |
|---|---|---|---|
| `garbage` | 6 | One pin covered packs and Git LFS objects, so a purge after a rename left the pruned packs stored | A pin can be narrowed to the LFS objects |
| `checkpoint` | 10 | An embedded `toarray` struct made slots and checkpoints CBOR arrays, in which nil and empty lists differ | They are maps, as their tags said |
| `garbage` | 149 | A restored pack fell under the pin of an unrelated fork of the same name | Pins compare with `RestoredAt` |
| `rejection-final` | 160 | Rename read both names again after its last step, and could report a rejection | It returns after the redirect |
| `state` | 172 | Two prunings committed equal outputs, so one key was live twice | The second replaces the first |
| `fetchable` | 188 | A pause outlasted the 2-minute timeout of a pack read | The read is repeated once |
| `error-has-cause` | 3,335 | A failed sync was reported as a missing pack | Both errors are returned |
| `error-has-cause` | 44,385 | A paused sweep failed on a deleted claim | It ends quietly |
| `error-has-cause` | 86,690 | A push that needed one condemned commit as both tip and parent failed | Already fixed when the seed was reached |
| A trial of sweeps alone | 936 | Collection deleted the announcement of a paused deletion, so no sweep visited the repository again | Deletion writes a due marker |

The seeds are those of the commit that had the fault. Two failures were the simulation's own. A reply could be delayed for hours while the
combiner went on listing, which the S3 client's timeouts rule out: a call now fails after a minute, and still takes effect later. And the
deadline for progress missed a delayed write that a pause had held back.

**Not fixed.** A write to `packs/` can take effect after every mark of the repository is gone. No sweep finds it until the repository's
next change, so `garbage` requires sweeps to collect only `uploads/`, and `gc NAME` the rest.

## Mutations

`TestMutationsAreDetected` runs seeds from 1 until a check fails. All 35 are detected. One check had to be added later: `retention` only covered a
repository's first retention period, and once pruning began to skip repositories that young, 5,000 seeds no longer caught its mutation. It now also
follows each replaced value for its own period, in the seeds without clock skew. The other rows' seeds are from the first run.

| Broken | Check | Seeds |
|---|---|---:|
| Invariant 1: slot is overwritten | `slots-immutable` | 1 |
| Invariant 1: slot is deleted | `slots-immutable` | 1 |
| Invariant 2: failed write counts as won | `verdict-in-log` | 4 |
| Invariant 2: own slot counts as lost | `decided-once` | 6 |
| Invariant 3: failed upload counts as no change | `rejection-final` | 6 |
| Invariant 3: failed commit counts as no change | `rejection-final` | 27 |
| Invariant 3: rejection on old state | `not-refused` | 1 |
| Invariant 4: decided uploads are forgotten | `decided-once` | 1 |
| Invariant 4: checkpoint omits decided uploads | `decided-once` | 1 |
| Invariant 4: expiry is ignored | `decided-once` | 5 |
| Invariant 4: checkpoint skips a verdict | `progress` | 8 |
| Invariant 5: read joins a probe in flight | `fresh-read` | 5 |
| Invariant 5: zero old value matches any | `order` | 3 |
| Invariant 6: references are not checked | `closure` | 1 |
| Invariant 7: checkpoint depends on its writer | `checkpoint` | 1 |
| Invariant 7: delta omits ref deletions | `checkpoint` | 1 |
| Invariant 8: thin pack is not completed | `self-contained` | 1 |
| Invariant 8: packs have no fixed order | `verify` | 32 |
| Invariant 8: merge drops an input | `self-contained` | 1 |
| Invariant 9: deletion keeps the floors | `closure` | 2 |
| Invariant 9: collection ignores pins | `live-data-stored` | 5 |
| Invariant 9: pin is released without a fence | `live-data-stored` | 17 |
| Invariant 9: frozen repository accepts pushes | `order` | 2 |
| base-in-name | `live-data-stored` | 831 |
| floor | `live-data-stored` | 3 |
| floor deletion ignores the state after the fence | `live-data-stored` | 1 |
| revalidate | `fetchable` | 3 |
| revalidate without copying | `closure` | 140 |
| rescue from packs | `closure` | 20 |
| rescue from refs | `fetchable` | 96 |
| no-condemned-input | `closure` | 1,331 |
| retention | `retention` | 133 |
| reader does not follow a replaced pack | `error-has-cause` | 1 |
| fenced push is refused | `not-refused` | 3 |
| follower never takes over | `progress` | 5 |

Most faults hit reads, which decide little. Raising the fault rate of writes in two thirds of the seeds, with bursts, moved `floor` from
37 seeds to 3, `rescue from packs` from 137 to 20 and `failed commit` from 394 to 27. It moved `no-condemned-input` only from 1,602 to 1,331, and
`base-in-name` from 366 to 831; each figure is one sample. The 200 seeds of `go test` would miss those two.

At commit dd9f2b7 the set had 47 mutations, and all were detected. The last were `base-in-name` at seed 1,563 and `no-condemned-input` at 2,152.
Later both seemed to be detected at seed 625, which failed without them too: a stalled request took an empty page of a listing for a missing slot.
The test now requires that the detecting seed passes on the unchanged source.

At commit e91dd763, 69 of 72 mutations were detected. Two of the others no longer built or ran, and were detected once they did. `no-condemned-input` passed 5,000 seeds:
it breaks closure only if a merge takes some of the condemned packs. An operation now holds a merge until a pruning has condemned its inputs, and the check `garbage`
forbids that merge directly, which detects the mutation at seed 54. Unlike the other checks, that one restates the server's rule.

## Long runs

On a shared 32-core machine, in 10 processes.

| Commit | Seeds | Time | Violations |
|---|---|---|---|
| 2d2a212 | About two thirds of 1 to 100,000, then stopped | 9 min | 5: the paused sweep four times, the condemned commit once |
| 6370157 | 1 to 100,000 | 17 min 21 s; 104 min of CPU | 0 |
| 5785eb4 | 200,000 to 217,999, in 6 processes | under 4 min | 0 |

The second run had 3,873,100 faults, 4,695,947 slots (50 paced), 2,224,791 accepted pushes, and 17,537 `fenced` and
219,345 `revalidate` verdicts on pushes. It still had the 16 KiB caches, and preceded the two ordering changes for replay.

## Late writes and lost slots

The seeds once passed without the defenses against late writes and lost slots, because no fault reached them.

| Option for lost slots | Result |
|---|---|
| Lose slots during the main workload | Not built. The model has one history, and collection without a grace period deletes the uploads that `repair` needs. |
| **A last phase on its own repository, checked by the replies and the hash chain** | Chosen. It covers pushes and merges of packs, but no forks, renames or conflicting pushes. |

Each of 18 mutations of those defenses is detected, the last at seed 395. Not mutated: the limit on detached slots, the refill of a gap from a cache,
and the pack copies of a reset, which have their own tests. The first 6,000 seeds found six faults:

| Fault | Fix |
|---|---|
| A rebuilt slot decided an upload whose pusher still waited, and that instance then looped without a store request | A reset ends such pushes with an unknown outcome |
| A reused slot number before a gap made the log unrepairable | The digests around the gap show it |
| If the tail had the slot after a reused number, two repairs in a row lost an acknowledged push | The copy's hash shows the reuse |
| An instance that had listed the lost newest slots answered 500 until another one wrote those numbers again | It loads the log again |
| A `latest` checkpoint outlived its slot and its ref table, and `repair` saw no damage | `repair` deletes it |
| An uploaded push reached the next repository of its name after a long pause | A change of the name in that pause refuses it |

One seed also committed an instance's own upload after the slot on which it relied was lost, and a checkpoint of the new history had replaced that state.
That is [fixed](bugs/upload-relies-on-lost-slot.md), and the check `history` covers every upload.

## New seeds on every profile

13,000 seeds on `generic`, `aws`, `minio` and `unknown` gave 11 failures: [a gap after a repair](bugs/repair-leaves-gap-at-vanished-slot.md), and [a rejection of an applied push](bugs/push-rejected-after-repair-applied-it.md).
The next 13,000 gave [one](bugs/push-fails-on-condemned-object-of-later-state.md). None failed on `aws`. Before those fixes, a run of CI's 280 seeds under the race detector, which is a new sample, would have failed about one time in six.

The mutation `no-condemned-input` is caught by a check that restates its rule. Without that check, 2 of 5,000 seeds on `aws` fail `closure`, so the simulation does reach the loss of objects.

A refusal of a late lifecycle call or ref restoration now needs a change of its own names, at most 4 s before its arrival. The same bound for pushes failed in 1 of 3,000 seeds, and was not kept:
an instance that had not read an old deletion refused a push because the name was then taken, although the code accepts such a push once the deletion is cached.
That seed was not recorded. With the bound restored, 2 of about 24,000 seeds gave the same symptom (1,300,408, and 1,305,211 on `minio`). Each instance was paused during its first store requests, and its estimate of the arrival on the store's clock was 7-8 s too early:
a delayed reply dates the store's clock only to within its delay, unless a prompt sample precedes it. A real instance has those of its probe, unless the store has been that slow since its start. The bound now applies from the first prompt sample.
Using only the later, better estimate would undo a rollback after a forward step of the store's clock, so `TestLateWriteAppliesAfterAnOldRollbackDespiteADelayedFirstClockSample` is an expected failure.

With one step of the store's clock, 8 of 3,000 seeds refused a late write for an older change, and none undid a rollback. After a backward step, the slots before it seem to follow the arrival; after a forward one, the instance's sample is too early.
The two cases cannot be told from a real later change by the store's times, so the bound grows by the step, and the manual says so.

The same runs found [a skipped lost slot](bugs/checkpoint-skips-lost-slot-of-tail.md) and [outdated sequences of packs](bugs/checkpoint-keeps-pack-sequences-from-before-repair.md).
Three seeds, such as 1,211,113, showed an outdated check: it allowed a refusal only after 1 s, but a Git LFS upload that stalled for 0.9 s was rightly refused for a deletion during that stall. The check now uses the documented 0.4 s.

Every mutation is still detected. One seemed not to be: it has two patches of one file, and the overlay kept only the second. With both, seeds fail within the first hundred.

## Seeds after the last change of the log

Seeds 2,000,000 to 2,019,999 pass at `fa4e1467`: 7,000 on `generic`, 7,000 on `aws`, 5,000 on `minio` and 1,000 on `unknown`. Of the next 20,000, from 3,000,000, none lost data or gave a wrong answer.
Seed 3,004,303 on `generic` refuses a push that took 4.5 s as a late write, without a conflict that the checker accepts. It was not traced, and counts among the known refusals of valid writes.
