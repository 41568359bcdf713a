# Push validation: what it waits for

## Problem

A quiet push has a floor of three store round trips: advertisement, upload and slot. The `POST` usually reaches another
instance than the advertisement did, and that instance may be cold or outdated. Each sequential read before the upload
(sync, pack index, thin base) adds a round trip to every push of a burst.

## Design

- The closure check looks up only the references that leave the pack. Live packs are closed, so it walks no history.
- Validation starts on the cached state, whatever its age, while a sync and the index read-ahead run. An outdated state
  may accept a push, because the log checks old values and the validation floor again. It may not reject one, so a
  failed check repeats on the synced state, and then on a fresh one, but only if the slot has changed.
- Ancestry is proved from the pushed commits, which covers the usual fast-forward with no read. Stored history is walked
  only for a protected ref. If protection arrives while a push is in flight, the log answers "validate again".

## Measurements

Sequential round trips of the `POST`, in virtual time on the memory store (`internal/service/ingest` tests):

| Instance | Round trips |
|---|---:|
| Synced by the advertisement, thin base cached | 2 |
| State 10 s old, index not cached: wait for the sync, then validate | 4 |
| The same, **validating on the cached state during the sync** | 3 |
| Cold, thin pack, small repository | at most 5 |

A thin push of three changed files to git's own repository (82,000 commits, one 280 MiB pack), on a newly started
instance, store latency 30-80 ms. Medians of 7 alternating runs, from the phase metrics. The machine's load average was
about 100, so only the `validate` column is outside the noise.

| Variant | `index` ms (range) | `validate` ms | Process CPU ms (range) |
|---|---:|---:|---:|
| Look up the commits' parents together with the thin bases | 295 (239-305) | 0.2 | 64 (49-76) |
| **Without that** | 272 (257-303) | 0.2 | 70 (49-85) |
| The first variant, checking every tree entry instead of those that differ from the delta base | 283 (230-328) | 2.2 | 72 (56-83) |

**Wrong guess.** I expected the lookup of the parent commit to cost a round trip of its own after the thin bases, and
batched the two. It gained nothing: the first lookup loads the whole lookup section of the index, so the closure check
reads nothing either way. I removed the batching. It returned for parents outside the prefix, whose rows
do cost a round trip: see [recent-history.md](recent-history.md). What remains on a cold instance is the `index` phase, about five round
trips for the sync, the index and the bases' content, which depend on each other.

## The cost of skipping entries that a tree shares with its delta base

Skipping them saves 2 ms above, but the stored pack then relies on the closure of its thin bases. That holds while a base
is in an uncondemned pack. So the check also looks up each thin commit, tree and tag. If one is condemned or gone, its
references are read back from the spool and checked, and what only condemned packs hold is copied into the upload.
`TestPushOnBranchThatIsPrunedMeanwhile` covers a tip, a parent and a thin base, each condemned and each retired.

## Getting a refusal to the user

Git reads the per-ref report only after it has sent its whole pack, but reading a pack that is gigabytes past the limit
is not a quick refusal. The server therefore sends the reason on the progress band at once, then the report, and
discards at most 64 MiB. With a 2 MiB limit and git 2.39:

| Pack | Time | What git prints |
|---:|---:|---|
| 20 MiB | 0.3 s | the reason, and `[remote rejected]` with the reason |
| 150 MiB | 2.0 s | the reason, then `RPC failed` |

## Fuzzing

Ten minutes each on one core, with no finding: `FuzzReader` of `pktline` (4.0 million inputs) and `FuzzReceive`, which
drives a whole push into a memory store (3.1 million).
