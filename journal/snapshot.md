# A layered snapshot of the default branch

## Problem

Only a full repack put the default branch's tree in one range. After 1,200 further commits a cold push needed 7 sequential requests instead of 3,
and on a monorepo 9 to 12. The tip hint did not exist above about 50,000 files.

## Where the copies live

| Option | Result |
|---|---|
| Repack more often | Costs the whole tree for each refresh. Not built. |
| Live packs with a flag | An object is known by its lowest location, so the copies would either hide the bitmaps or never be read. Pruning would rewrite them. Not built. |
| Keys under `derived/` | They expire after the grace period, and a reader needs a round trip to find them. Not built. |
| **Packs that the state names, but that are not live** | Backup, repair, forks and pruning ignore them. A reader that misses one falls back, so deleting one is always safe. |

A push may rely on an object that it finds in a layer. That is safe because objects leave the live packs only between `condemn` and `retire`. Readers ignore the layers
meanwhile, and `retire` drops each layer that was not proven reachable after the branch's last rewind. The same rule makes a purge cover them.

A large layer takes longer to build than 8 updates take to arrive. Its builder therefore logs an empty layer first, on which later refreshes stack.

## Each change by itself

In virtual time (`internal/dev/burstmodel` with larger shapes), one run each. R is one store round trip. The burst has 300 pushes among 200 clones on
100 cold instances; its push p99 is 6.6 R when freshly repacked. The large tree has 500,000 files and 203 later commits, but no long history.

| Change | Burst after 1,003 commits, p99 | Cold push to the large tree |
|---|---:|---:|
| Layers, with their lookup tables in the hint. One instance wrote the commits. | 9.3 R | |
| The same after two writers, which leave a tail of the log | 8.7-8.9 R | |
| Catch up before searching for a parent that the state does not know | 8.0 R | 5.2 R |
| Request a lower layer's entry while the upper indexes load | 7.8 R | 4.2 R |

The cold push reads 6 MB. A warm one takes 4.0 R and reads up to 1 MB, also from a base 100 commits behind. On a cold instance a path of 7 or 8 components
takes 3 R and its file 4 R, for 33 MB. A refresh wrote 100 KB per commit over 1,003 commits to a tree of 1,500 files. After 10,003 commits the bucket held 3.3 GB before collection.

## The burst while the default branch moves

Traces of real processes (`burst-clones --age 1000 --main-rate 4 --trace`) showed five causes that the virtual-time model had hidden:

| Cause | Cost in the traces | Change |
|---|---|---|
| The hint held only the layers' indexes | 1 round for each cold push | One rule selects indexes and entries of any base. A second hint holds the later layers and uploads. |
| A push waited for the newest state | 1-2 rounds | It waits for the first state that knows its parent |
| A single writer stored no tail of the log | 1 round in each of a push's two requests | Slots that change a snapshot have a tail |
| The newest upload also held the push's bases, and was searched first | 1 round on a warm instance | Validation takes any copy that is in memory |
| A claim removed the layers that it replaced, and a superseded refresh was not repeated | 2 rounds and 8 MB per push | The claim keeps their packs |

| Push p99 of each run, quiet machine | Freshly repacked | Moving |
|---|---|---|
| Before; 1,003 commits | 577, 399, 474 ms | 613, 536, 491 ms |
| All but the claim's change; 1,003 commits | 382, 383, 406 ms | 457, 429, 798 ms |
| All; 1,000 commits | 408, 385 ms; 9,160 ms while the host withheld its cores | 418, 393, 437 ms |

The commit path changed between the rows too, and the first four changes were not timed separately. Mean validation fell from 71-76 to 33 ms, against 19 ms when fresh.
An update of such a default branch costs up to two more PUTs, for the hint and the tail.

The snapshot cannot replace its hints: only a fixed key can be read beside the state, and a layer under a fixed key would change during a clone. They share one list of packs and one job.

## What remains

- **A push to a tree of more than 32 MiB takes a round for its thin bases,** unless they are cached: 4 round trips against a target of 3. The upload cannot overlap that read, because
  any combiner may commit an upload, and its key is the hash of the completed pack. `no-thin` would make each edit of a large file send all of it.
- The moving burst takes twice the server CPU (76-117 s). Its instances read the repack, the merged packs and the base layer: 7.7 GB against 4.9 GB.

## Wrong guesses

- I first loaded the whole snapshot, or its whole index, for a push. That was 7 MB per instance for the default repository, and would be 23 MB for the large tree. A table of
  5 KB from positions to offsets gives the same number of rounds.
- I matched the hint against the first state that a cold instance loaded. That can be an old checkpoint, and the push then read 20 MB of a pack that it did not need.
- I copied every small repository's pack into the hint. A settling then took 17 writes instead of 15, and a pruning 27 instead of 23. Now only the push that creates a
  repository does so, for one PUT. A settled small repository still needs a round for its pack.
