# Pushes from a base that the default branch has left

## Problem

Git leaves out of its pack what the advertised commits reach, as far as it has those commits. A depth-1 clone has one. As soon as the
default branch moved, a one-file push sent the whole tree, and all of it was stored again.

## Options

| Option | Result |
|---|---|
| `push.negotiate` | Needs a setting on every client, and another request. Documented. |
| `.have` lines at distances 1, 2, 4 and so on | Useless: the client must have exactly the advertised commit. Not built. |
| Read the first-parent history for each advertisement | Adds a round of object reads to a request that has none. Not built. |
| **Keep the last 1,024 values in the state** | Stock git sends 3 objects instead of over 20 in the test's repository of 20 files. |
| **Omit stored objects from the upload** | For older bases. The transfer stays, and the stored pack has only the new objects and their delta bases. |

## Costs

The lines take 51 bytes each, 52 KB in all, and the list adds 20 KB to each checkpoint (calculated). That is less than the tree of any repository of
more than a few dozen files. Their encoding is cached until the branch moves.

Every listed commit must stay in the repository, or a push that relies on it would fail. So any update that is no proven fast-forward empties the list,
and validation now proves the ancestry of the default branch from stored history too.

Only a shallow client's pack is reduced. Pushing objects again from a full clone is how a user replaces damaged ones, and an index cannot tell that a block is damaged.

## Steps by size

A fetch waited for the merge of pushes only below 128 KiB. In virtual time, with 120 pushes among 80 clones on 20 instances (`internal/dev/burstmodel`, one run each):

| Added bytes | Upload GETs before | Waiting up to 1 MiB | Full clone p50, before and after |
|---:|---:|---:|---|
| 50 KB | 311 | 299 | 8.5 and 8.4 R |
| 200 KB | 785 | 509 | 6.9 and 9.3 R |

The wait trades the clones' latency for requests. From 1 MiB on it saves none, because a request reads at most 2 MiB. The push p99 was 6.2 to 7.0 R at every size from 50 KB to 3 MB.
Pushes above 1 MiB also lost their priority for memory and CPU; that limit is now 4 MiB. Its effect was not measured.
