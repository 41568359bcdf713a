# Pushes from a base that the default branch has left

## Problem

Git leaves out of its pack what the advertised commits reach, as far as it has those commits. A depth-1 clone has one. As soon as the
default branch moved, a one-file push sent the whole tree, and all of it was stored again.

## Options

| Option | Result |
|---|---|
| `push.negotiate` | Needs a setting on every client, and another request. Documented. |
| `.have` lines at distances 1, 2, 4 and so on | Useless for a shallow client, which must have exactly the advertised commit. They serve [clones with history](#bases-of-every-age). |
| Read the first-parent history for each advertisement | Adds a round of object reads to a request that has none. Not built. |
| **Keep the last 1,024 values in the state** | Stock git sends 3 objects instead of over 20 in the test's repository of 20 files. |
| **Omit stored objects from the upload** | For older bases. The transfer stays, and the stored pack has only the new objects and their delta bases. |

## Costs

The lines take 51 bytes each, 52 KB in all, and the list adds 20 KB to each checkpoint (calculated). That is less than the tree of any repository of
more than a few dozen files. Their encoding is cached until the branch moves.

Every listed commit must stay in the repository, or a push that relies on it would fail. So any update that is no proven fast-forward empties the list,
and validation now proves the ancestry of the default branch from stored history too.

[resent-objects](resent-objects.md) describes the omission.

## Bases of every age

After 1,024 updates, a full clone had no advertised commit either, and sent its whole history. It has every ancestor of its base, so it needs only a value that is a little older.
The state now keeps a sample of the values that leave the last 1,024, in which neighbors are at most 1/64 of their age apart, and which always has the first one.

| Updates | Older values | Added to a checkpoint | Added to an advertisement |
|---:|---:|---:|---:|
| 1,040 | 1 | 0.0 KB | 0.1 KB |
| 10,000 | 207 | 4.5 KB | 10.6 KB |
| 100,000 | 420 | 9.3 KB | 21.4 KB |
| 1,000,000 | 636 | 14.3 KB | 32.4 KB |

| Option | Result |
|---|---|
| Distances 1, 2, 4 and so on | 7 values for 100,000 updates, but a client sends again up to as many updates as it is behind (calculated). Not built. |
| Keep the values whose update number is a multiple of a power of two | The same count, but rewinds and renames leave gaps in the numbers. Not built. |
| **Store each value's distance to the next, and merge neighbors** | It needs no counter, so a rename appends the last 1,024 values to the sample and passes that on. |

Each value is an ancestor of the next, and of the branch, so no pruning or purge removes one. A rewind that keeps none of the last 1,024 empties the sample, and so do a deletion and a reset. A fork starts without one, which keeps it small.
Only slots of version 4 add values, so earlier slots replay to their checkpoints.

With this change alone, a full or blobless clone of `packlog-bench late-push` sends 0.5 KB in place of 17-19 MB, 1,040 updates behind. That is the best case, because its base is the first value, which is always kept.

A ref-limited token saw the 64 newest and the 64 simplest branches. With 100 branches such as `agent-7/work`, `release/2026.10` was in neither list. A third list now has the newest branches with the usual prefixes of releases.
Listing the prefix `release` for each push instead would read ref blocks, while the lists come from the checkpoint.

## The exact base of a shallow clone

An agent usually clones right after its token was issued. So the advertisement needs the values of the default branch at that time.

| Option | Result |
|---|---|
| Read the slots after that time | About 600 GETs for a minute of a busy log (calculated), also for clients that are not shallow, which an advertisement cannot tell. Not built. |
| Store the value that each subject was last sent | A PUT for each shallow clone, and a GET for each push. Not built. |
| Keep every value in the state | 290 KB more in each checkpoint for an hour at 4 updates a second (calculated). Not built. |
| **Each instance remembers the values that it sees, with their time** | No store request. It keeps pages of at least 256 updates, and advertises the page of the token's time and the next: about 26 KB, and only once the state has dropped them. |

Only a repository with 1,024 updates during one task needs this, and every instance serves such a repository all the time. The memory is bounded by 32,768 updates, which is over two hours at 4 a second.
It does not help on an instance that has started or evicted the repository since, after any rewind or a rename, or with a token that is much older than the clone. So the guide sets `push.negotiate`, which costs one more request and always finds the base.

## What stock git sends

`packlog-bench late-push --seed 1 --age N --updates M`, one run each on one instance. `--age` puts the base between two older heads. 100,000 updates were tested only on the state, without git.

| `--age`, `--updates` | Changes since | Clone | With older heads | Also with the token's time |
|---|---:|---|---:|---:|
| 15, 1,040 | 3.1 MB | Full | 40 KB, which is 1.3% | 0.5 KB |
| | | Depth 1 | 3.3 MB | 0.5 KB |
| 60, 10,400 | 30.3 MB | Full | 175 KB, which is 0.6% | 0.5 KB |
| | | Depth 1 | 3.4 MB | 0.5 KB |

The advertisement had 53 and 63 KB with older heads, and 66 and 90 KB with both. The bound of 1/64 counts updates, so one large commit just before the base can exceed 2% of the bytes.

## Steps by size

A fetch waited for the merge of pushes only below 128 KiB. In virtual time, with 120 pushes among 80 clones on 20 instances (`internal/dev/burstmodel`, one run each):

| Added bytes | Upload GETs before | Waiting up to 1 MiB | Full clone p50, before and after |
|---:|---:|---:|---|
| 50 KB | 311 | 299 | 8.5 and 8.4 R |
| 200 KB | 785 | 509 | 6.9 and 9.3 R |

The wait trades the clones' latency for requests. From 1 MiB on it saves none, because a request reads at most 2 MiB. The push p99 was 6.2 to 7.0 R at every size from 50 KB to 3 MB.
Pushes above 1 MiB also lost their priority for memory and CPU; that limit is now 4 MiB. Its effect was not measured.
