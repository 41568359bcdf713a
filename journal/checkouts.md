# Checkouts of a moving branch

## Problem

CI clones one commit without blobs, and then fetches the blobs of a few directories. The default branch moves several times a second, so
nearly no two clones share a plan. At 500,000 files each cost 845 ms of CPU: it looked up every blob below a changed directory, and then omitted it.
The floor is 21 ms, to hash and send 20 MB of trees.

## Options

| Option | Result |
|---|---|
| Bitmaps in each layer of the snapshot | Not built. They would have to span layers, which change every 8 commits. |
| One set per repository, updated by reference counts | Not built. Requests for different commits would take turns. |
| **Cache the closure of each subtree, as ranges of positions by pack key** | Chosen: 40 ms. Only the directories that changed, or whose pack was replaced, are read. |

A cached closure may name a copy that a newer pack has too, so the set drops duplicates. That is 6 of the 40 ms.

On 10 million objects it is 44 ms, so 300 checkouts a second need about 13 cores and 6.8 GB/s. The first one on an instance takes 630 ms of CPU.

## Checkouts from the store

A shallow clone's packfile URI names the tree of an earlier value of the default branch. The instance subtracts one cached closure from the other.
Comparing the two trees instead would read every directory that changed since, for each clone. Proving that the earlier commit is an ancestor would walk
thousands of commits, so the pack's key holds its slot, and a later rewind of the branch ends its use.

## Large responses and the disk cache

Blocks of a response that exceeds memory reached the disk on their second use. They now do on their first, if the response fits half of the disk cache.
A depth-1 clone of 690 MB reads 726 MB from the store, and that of another commit reads nothing.
