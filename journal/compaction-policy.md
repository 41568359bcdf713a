# Which packs to merge, and on which instance

## Problem

Every push adds a pack, and every lookup and clone pays per live pack. All 200 instances see the same state, so "merge
when there are too many packs" starts the same merge 200 times, and all but one lose at commit. Restricting it to slot
winners is not enough: a merge takes about five slots, and at 10 pushes/s each of those has another winner.

## Roofline

- Requests: one upload and one slot per merge, and one GET per input that is not cached. A test pins 4 sequential round
  trips from a stale state. With 8 packs per merge, that is at most $1.90 per million pushes.
- Live packs: the push rate times the time to merge. At 1,200 pushes/s and four round trips of 55 ms, about 260.
- CPU, measured on the merges of a `sustained` run with one thread and a memory store: 37-62 MB/s for pushes' packs
  (0.43 ms per push), and 80 MB/s for the next class. Verifying the output is the largest item in the profile.

## Design

The live packs are replayed in the order of their slots into size classes, and a class that reaches 8 packs at the end
of a slot becomes a group. Adding later packs, or removing a whole group, changes no other group. So every state agrees
on the groups in progress, and "the slot that completed the group" names one owner. A property test commits merges in
random order and checks that none is ever invalidated. In the runs below, 216-278 merges were accepted and 1 was
superseded each time. Where we looked, that one was the import's repack, which raced with the benchmark's own `gc`.

Not built: random thinning, which cannot give both "always someone" and "never two"; and a claim in the bucket for each
merge, which adds a PUT and a round trip to learn what the log already says.

## Who owns a group

200 instances on 32 cores, three alternating runs each, median (range).

| | Winner of the slot | Submitter of the slot's last pack |
|---|---:|---:|
| `burst` in 2 s, p99 ms | 567 (566-569) | 558 (542-577) |
| `burst` at once, p99 ms | 506 (474-540) | 467 (465-490) |
| `burst-clones`, push p99 ms | 705 (698-786) | 700 (697-798) |
| `burst-clones`, GETs | 23,504 (23,051-24,090) | 28,818 (26,821-29,717) |
| `sustained`, 1,200/s offered for 20 s: pushes/s | 939 (626-958) | 907 (884-959) |
| The same: mean live packs in the second quarter | 652 (649-868) | 1,343 (1,133-1,401) |
| The same: largest instance, resident MiB | 1,352 (1,239-1,357) | 929 (804-964) |

We expected a clear gain from taking 1 ms of CPU per push off the combiner. That guess was wrong: throughput and latency
are within the ranges, because the machine as a whole was the limit (about 80% busy). The submitter learns its verdict
later and must read the inputs, which doubles the live packs.

The default is a mix. The winner merges groups of small uploads up to 2 MiB, which covers a burst, and the submitter
takes the rest. Against the submitter alone, in a later `sustained` series: 853 (828-893) against 824 (645-852)
pushes/s, and 1,069 (1,047-1,154) against 1,297 (1,214-1,383) live packs. In those runs a slot averages 1.7 MB, so many exceed
2 MiB. The limit is kept for machines with one or two cores, where 1.2 cores of merging on the combiner would stall the
log; we did not measure that case. `maxWinnerMergeSize = 0` gives the submitter everything.

None of these runs reached 1,200 pushes/s, and latency grew throughout. The instances read 21-25 GB in each, about 1 MB
per push, which points at every instance loading the index of every merged pack and not at the merges themselves.

## What failed

- **A full repack took the small packs of its slot.** In the first `sustained` run (50 instances, a busy machine), 436
  packs stayed live for the 24 s of a repack. Size classes now complete first. The gain was not measured by itself.
- **Ownership by operation number** cut a slot of 60 pushes into 7 groups and needed code to join them again. Cutting at
  slot ends is simpler and leaves no remainder.

## Bounded groups

A slot's size class was one group, and the submitter of the slot's last pack owned all groups. Above 16 MiB, a group moved to the queue of large merges, which has one permit and a low priority.
A merge's output also ended 20-37% of the slots that held one, so the instance that had just merged got the next groups.

A group now ends at 128 packs, or once another pack of its class might exceed a small merge. Its end must not depend on the actual next pack, which another merge may remove first. The submitter of its last push owns it.
Eight packs above 2 MiB are still a large merge.

| 5,000 pushes of 140 KiB at 1,500 a second, on 16 instances | `fa57d5ba` | `48816aca` |
|---|---:|---:|
| Live packs in the second half: mean | 1,675-1,713 | 1,004-1,043 |
| Their peak | 2,061-2,068 | 1,079-1,125 |

These are three runs each of the server's code in virtual time, with 50 ms per store request, no repack, and the upload of a merge's output at 50 MiB/s. That model has no CPU, and this change was not measured alone on a cluster.

## Not tuned

The fan-in of 8, the class boundary of 128 KiB and the takeover after 64 slots come from the arithmetic above. Takeover
counts slots and not seconds, so that no clock is involved; a repository without slots is left to the sweep.
