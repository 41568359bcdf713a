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
