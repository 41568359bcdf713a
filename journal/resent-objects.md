# Objects that a push sends again

## Problem

Git sends every object that no advertised commit reaches. When 150 agents committed the same 11 MB of dependencies, the store received 2.2 GB (`packlog-bench duplicates`).
Only a shallow client's pack was reduced, because pushing objects again from a full clone is how a user replaces a damaged pack, and an index cannot tell that a block is damaged.

## Design

After validation, a large push looks up its objects in the uncondemned live packs, reads the copies that it finds, and uploads the rest.

- **Pruning needs no new rule.** An omitted object is in an uncondemned pack of the validated state, like any object that the push refers to. A later `condemn` makes the push validate again, and it then plans from the received pack.
- **The copies are read past the shared cache.** The instance that received a pack has it cached, so it would call a lost pack intact. Any failed read stores the whole push.
- **A push that repeats a ref's value, or a whole history, reads the copies' packs whole.** Pruning drops a damaged pack only if the other packs hold every reachable object, so a recovery must not depend on that pack's intact blocks.
  If they exceed 16 times the push, it stores its objects instead. At first there was no such bound, so a root commit of 1 MiB that shared a file with a segment read that whole segment.
- **The search is bounded:** optimized packs, packs with a filter, and the newest 64 others. An absent object costs a read in every searched pack, and a busy repository has thousands.
  A push that is searched only for its size gets one of those per 512 KiB, and at least 8, and looks up its dominant files first: see [the measurement](object-layer-on-separate-machines.md#changes-between-the-runs).
- **A pack of up to 1 MiB is not searched,** unless it has a shallow clone's whole tree or builds on one of the [older heads](former-heads.md#bases-of-every-age). An import never is. A pack is not rebuilt to save less than a seventeenth of it, since that indexes the rest again.
- The token's limit is a separate lookup in all packs. Otherwise a pruning or a busy repository would change a verdict.
- **The limit must also bound what is stored.** At first it did not: under a limit of 10 KB, a push stored a resent blob of 128 KiB that was a delta base, or that lay in an unsearched pack. So resent delta bases count,
  and a push above the limit searches all packs and omits what it finds, however little. It reads no pack whole, so it is no complete recovery. It still stores the objects whose copies are condemned or unreadable.

## Results

`packlog-bench` with seed 1, one run each on 8 shared cores, so only the bytes count. "Before" is from [agent-workloads](agent-workloads.md). This change is measured alone.

| Workload | Written before | Written | Read |
|---|---:|---:|---:|
| `duplicates` | 2,200 MB | 142 MB, 49 of them as uploads | 3,445 MB; 2,000 before |
| `late-push`, full or blobless clone, which sends 17-19 MB | 20 MB | 0.2 MB | 45 MB |
| Depth 1 or sparse, which sends 3.3 MB | Under 0.1 MB | 0.1-0.2 MB | 13 MB |

The price is reads: two to four times the bytes that the client has sent, where about one was expected. The probable causes are read-ahead, and other objects in the same blocks of an optimized pack. Neither was examined.

## Options that were not built

| Option | Why not |
|---|---|
| Trust the index, or cached blocks | The documented recovery would answer `ok` and repair nothing |
| Remember for a minute that a pack was intact | It would save the reads, but a recovery within that minute would fail silently |
| Always read the copies' packs whole | A shallow push would read the repository's whole history |
| Store a new object whole if its delta base is omitted | It needs the base's content in memory, and is larger when many objects share one base |

## Limits

- Pushes that are validated before the first of them commits each store the objects.
- A recovery whose refs have new commits on top of a stored base is checked only for the objects that it sends. If the damage lies elsewhere in the pack, the ref is readable, but the pack cannot be dropped yet.
- A push above its token's limit is received and indexed before it is refused.
