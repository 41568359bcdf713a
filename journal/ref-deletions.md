# Deleting a branch costs what creating one does

## Problem

Agents delete as many branches as they create, but no benchmark deleted one. A load test of `36043081` did: 100 deletions a second beside 200,000 branches
took the p99 of every other push from 0.36 s to 6-7 s on 12 instances, and to 14 s on 36. Its trace showed four causes.

1. A tombstone keeps the request IDs of the deleted ref, so every instance loaded that ref's block to apply the slot. A change of the default branch did too.
2. An instance that was behind loaded those blocks one slot at a time.
3. A delta checkpoint took its deletions from the last 512 tombstones, so every 512 deletions forced a new ref table.
4. The second newer table deletes a table. Its readers found that out in a request, sent a DELETE, and then loaded their state again: 7 round trips in all.

The last cause is not about deletions. At 1,000 changes a second, a table is replaced every 8 s anyway.

## What a slot records

| Option | Outcome |
|---|---|
| Drop the request IDs from tombstones | A repeated keyed creation would revive a deleted branch. Old slots would apply to another state. |
| Leave a tombstone incomplete until a checkpoint needs it | The rule that finds copies would need blocks of a table in which the ref no longer exists. |
| Each slot lists the whole former value of every ref that it reads | About 90 bytes per deletion. A repair applies stored slots to a rebuilt history, where such a value could be wrong. |
| **The writer applies each decision, and records the lookups of that effect** | 3 bytes for a deletion, and the name and request IDs if the ref had any |

An effect reads refs through one function, so a new operation needs no declaration of its own. A decision without lookups falls back to the blocks, which
is all that slots of versions 1-3 need: there is no check of the version. Their blocks now load together, for all waiting slots.

A recorded default branch supplies only what an unloaded block holds. A replay never uses it, so `verify` reports a wrong one as a checkpoint that differs from the log.

## What a delta holds

A delta must list every deletion after its base, also of refs that the base lacks, because a reader may apply it to any later state. And `verify` must
reproduce it from a replay, which knows no base. So a state keeps the tombstones that it has evicted, at least the last 16,384, and a delta holds those after its base.
A delta of version 3 is one whose list is empty.

| Option | Outcome |
|---|---|
| More tombstones | Every checkpoint would hold them, and every rule that reads them would decide stored slots differently. |
| Deletions as entries among the changed refs | A replay of 14 days would keep 300 million. |
| **A list beside the tombstones, which no rule reads** | About 35 bytes per deletion in a delta. 250 deletions a second need a table every 68 s, and the creations that replace them need one every 33 s. |

## Tables and their readers

Writing the table of a million refs takes 0.7 s of CPU and 49 MB (`BenchmarkWriteRefTable`; one allocation for its blocks saved 220 of 530 MB). At 1,000
changed refs a second that is 6 MB/s and a tenth of a core, on the combiner and in the background, or 3% of the target's pushed bytes.

| Option | Outcome |
|---|---|
| Larger deltas, such as 1/32 of the refs | Computed: a quarter of the table writes, but 0.9 MB instead of 0.25 for each instance that is cold or skips ahead. One instance writes and 200 read, so the limit stays at 8,192. |
| A third level between delta and table | Computed: 1 MB/s. Every lookup would need two reads, and a checkpoint would no longer be a function of two slots. It is the next step for ten million refs. |
| Keep tables for minutes | They would push the newest slot out of the first page of the log's listing. |
| **Readers move to the new table in the background** | A reader knows from its own changes when a table is due. It then lists the log every 24 slots, at a random phase. One that has every block stays. |

A table takes seconds, in which the newest checkpoint falls over 32 slots behind, and any reader that lists the log then wrote its own. In a test, ten cold readers wrote ten tables.
They now leave it to an active combiner for 128 slots. The checkpoint of an absent table is deleted only if a listing still has it.

The background reload exposed an older race. If a listed delta was deleted before it was read, the state was replayed from the first slot. The reader now lists again, and a background reload gives up.

## Each change alone

Logs without packs in virtual time, with 30-80 ms per request and no CPU time. A push reads its agent's refs on one random instance, and is submitted on another. Each change was switched off in a copy of `2a3d3fde`.

36 instances, 200,000 refs, 30 pushes and 100 deletions a second for 20 s; three runs each:

| Changes | Push p50, ms | p99, ms | Table reads | Tables written | DELETEs |
|---|---:|---:|---:|---:|---:|
| None | 836-972 | 2,683-3,393 | 37,000-38,000 | 3 | 713-981 |
| Only the blocks of waiting slots together | 371-383 | 828-969 | 37,000 | 3 | 1,101-1,844 |
| Only deletions in deltas | 487-644 | 1,886-3,056 | 24,000 | 0 | 39 |
| Only lookups in slots | 238 | 598-678 | 4,900-5,000 | 3 | 223-252 |
| Lookups and deltas | 237-239 | 314-320 | 4,700 | 0 | 39-40 |
| All | 237-239 | 313-329 | 4,600-4,800 | 0 | 39 |
| All, without deletions | 251-253 | 349-358 | 1,100-1,200 | 0 | 30-34 |

Pushes are faster beside deletions, because the higher rate keeps a combiner established. The remaining reads are those of the requests, about two each.

100 instances, a million refs, 1,000 new refs and 50 deletions a second for 40 s; two runs each, and four tables in each:

| Changes | Push p99, ms | Reads of an absent table | DELETEs |
|---|---:|---:|---:|
| Without the background move, and with a DELETE after each failed read | 777-787 | 777-824 | 924-970 |
| Without the background move | 705-724 | 741-827 | 61 |
| Readers do not leave tables to the combiner | 381-389 | 0 | 63 |
| 32 concurrent block reads instead of 256 | 389-393 | 0 | 60-63 |
| All | 384-393 | 0 | 62-64 |

Two of them gain nothing here, since no instance starts and no combiner fails. Their tests show ten tables against none, and two round trips against one for a new combiner's batch of 100 refs.

## Timed results

`packlog-bench deletions --shape small --instances 24 --duration 15s --warm-up 3s` on `33f2d748` and `f7ba2e6a`, alternately, three runs each.
The rows ran at the same time, each on its own 7-10 cores of 32. Push p99 in ms, beside 200,000 branches:

| Store and client | Before, no deletions | Before, 100 a second | After, no deletions | After, 100 a second | Ratio after |
|---|---:|---:|---:|---:|---:|
| Embedded store | 340-371 | 3,360-4,350 | 347-354 | 334-342 | 0.95-0.97 |
| MinIO | 1,180-1,240 | 2,010-2,490 | 1,190-1,200 | 1,200-1,240 | 1.01-1.04 |
| `--stock-git` | 368-384 | 2,900-4,460 | 376-393 | 386-395 | 1.01-1.03 |
| `--idempotency-keys`, one run | 367 | 2,320 | 335 | 342 | 1.02 |

On the embedded store, the listings' p99 fell from 3.5-6.1 s to 168-202 ms. A deletion has p99 397-407 ms, and had 723 with keys.
In one run each of the load test's own cases, the pushes' p99 fell from 8.58 to 0.40 s with `--max-refs`, and from 0.96 to 0.48 s beside 40 merges a second with `delete_sources`.

**The target of 1.2 is missed at 250 pushes and 250 deletions a second beside a million branches.** On 200 instances, with 13 s per run, three alternating pairs and only the new code:

| Deletions a second | Push p50, ms | p99, ms | Store GETs |
|---:|---:|---:|---:|
| 0 | 258-262 | 347-352 | 82,000-84,000 |
| 250 | 321 | 462-476 | 57,000-61,000 |

That is 1.31-1.37 times. No request failed, but a time limit ended the command during its final comparison of all refs; a run on 60 instances of a busy machine passed that.
What stands in the way is the total rate. From about 400 operations a second the combiner [paces its slots](high-rates.md), which adds a round trip and saves reads.
In virtual time, with the same refs and instances, two runs each: 250 creations a second have p99 328-336 ms, 250 creations and 250 deletions 440-443 ms, and 500 creations 434-453 ms.
So a deletion costs what a creation does. A higher threshold for pacing would move this step to another rate, and was not tried.

## Expiry

Each collection of a repository with an expiry rule loaded all refs twice, and if the repository was otherwise idle, it then wrote a new table to settle it.
The index of a table now has the earliest expiry of each block under the settings of that slot, and an expiry postpones settling as a push does.
One expired ref among 170,000 costs one read of under 16 KiB, and no table.

The time of the oldest update would not depend on the settings, but one old tag would keep its block a candidate for good. After any change of the settings, expiry reads all blocks until the next table.
With random names, each expired ref is in another block, so from about a thousand per collection it reads the whole table, as the slot's writer must.

## Wrong guesses, and what remains

- I took the writer's draft of a slot for the state after it. It had no hash yet, which also marks version 2, so it lacked the time and actor of its own updates. A reader copied such a
  default branch into a checkpoint; the simulation found that, and the property test had no actors. The same draft hid a rewind of the default branch from the later operations of its slot. It now has a placeholder hash.
- I expected refusals when the 512 tombstones turn over within a push. With 600 deletions in each slot, cold instances, quotas, keys and late arrivals, no push even got `unverified`:
  the slot's writer proves the precondition from the slots that it has applied. That code is unchanged, and has a test now.
- I expected each keyed deletion to read the log again. Applied slots already enter the index of requests. But unlike a new commit, a deletion cannot prove that it has no earlier copy,
  so the first keyed deletion of a recently updated branch makes an instance read the slots of the last 11 minutes that it lacks. Computed for 1,000 pushes a second: 35 round trips and 130 MB, once. Tombstones inside the table would end that.
- A deletion lists the notices of running merges after its slot, which adds one round trip to its own latency and none to other pushes.
- A push loads its block on the instance that receives it, in case that one writes the slot. Beside a million refs, the two blocks of a push are up to 92 KB.

## A second reading

A model-labelled reading found no defect. `TestStateDoesNotDependOnHowItWasLoaded` passed 9,000 histories. Five real instances with 24,000 refs took 350 keyed deletions a second for 70 s,
while one was killed or paused every few seconds. Every listing, repeated key, `--max-refs` refusal and name conflict agreed with a model, and `verify` passed.
