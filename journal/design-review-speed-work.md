# Design review of the work on speed and memory

A model-labelled review, by a model that had not written the code. It read the changes since `439b6ef` to the non-test files of the
server with their surrounding code, those of the benchmark and the development store more briefly, and the tests of `repolog`.
Speed was not measured again.

## What was checked

| Risk | Check | Result |
|---|---|---|
| A stale answer from the latest checkpoint or from `GetStateSince`; a verdict skipped by a checkpoint | Reading against the invariants; 601 new seeds of the simulation | None found |
| A delta cycle or a missing object after merges that drop whole copies, with graphs in merges and parallel encoding | 7,495 random steps of stock git against 3 and 8 instances with memory caches of 8 and 2 MiB: pushes with merges and reverts, ref deletions, `gc` with zero grace, and full, shallow, blobless and incremental fetches in protocols 0 and 2. `git fsck` followed each fetch, and `packlog verify` each run. | No failure |
| A data race | The tests of `odb`, `repolog`, `repostate`, `repack`, `revwalk`, `uploadpack`, `ingest` and `repository` under the race detector | None reported |
| A panic on a damaged record or trailer; unbounded memory | Reading only | None found |

The random steps ran one client per repository, so they do not cover contention; the simulation does.

## Fixed

| Finding | Evidence | Change |
|---|---|---|
| A combiner whose listings stalled kept writing empty slots, so no follower took over, although it could not see their uploads. The limit of 100 R applied to its idle time, which each of its own pushes reset. | `TestCombinerWithStalledListingsDoesNotStarveFollowers`: a follower waited 34 s of virtual time, until the combiner's own pushes ended | The limit applies to the lag of the listings |
| Settling left an old latest checkpoint if the head already had a delta checkpoint, or if an earlier write had failed | A settled log of 1,008 slots opened in 2 round trips, not 1 | Settling rewrites one that was stored before the newest checkpoint |
| A faster test for a repeated pack key also compared the bases | `TestEqualOutputsOfMaintenanceAreLiveOnce` failed. A real key holds its base, so no bucket was affected. | Only the key is compared again |
| No bucket fixture held binary decisions, the new upload keys or a latest checkpoint | The only fixture predated them | `bucket-format-1b.zip`; the older one now tests the CBOR arrays |
| `writeCheckpoint` had two parameters for one choice | | One |

A clone detector found 14 new pairs of similar lines. The two outside tests are import and constant blocks. No import points up the layers.

## Left as it is

| Finding | Reason |
|---|---|
| Slots changed their layout within format version 1. A binary of `439b6ef` reports a new slot as damaged, not as an unknown version, so the two cannot share a bucket. | New binaries read the old layout, and the formats were not yet frozen. The next change needs a new version. |
| Neither fixture holds a merged pack with a graph, or a prefix lookup table | The fixture's writer settles its repositories, and they are small. Only tests that write and read with the same code cover those sections. |
| Two workloads became lighter: an agent's files stay at about 2 KiB, and `fleet` restarts its instances during the fill | Each removes an effect of the generator itself. Figures from before and after are comparable only with one `packlog-bench`. |
| The number of slow clients has no limit, and each pins up to about 20 MiB | It was so before, and the manual says it. See [cache limits](cache-limits.md). |
| `cmd/packlog` repeats the steps of kong's `Parse` | It keeps unused methods out of the executable: see [the server's runtime](server-runtime.md). An update of kong must check it. |
| `repostate` encodes pushes by hand beside CBOR, so a new field of `Push`, `Pack` or `RefUpdate` needs a change in two places | Every instance decodes every push of a busy repository. `TestEveryFieldOfPushDecisionIsStored` detects an omitted field. |
| A fetch that moves to fresh state reads ahead only for a depth-1 clone, so a full clone that crosses a repack may wait for more round trips | Found by reading, and not measured. It affects no answer. |
