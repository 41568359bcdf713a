# API endpoints: cost by repository size, and paging

## Method

Each endpoint ran against a small repository (20 commits) and git's own (81,966 commits, 4,847 files, 280 MiB), both
compacted, with 30-80 ms per store request. "Cold" is the first request of a new process, and "warm" the second. Figures
are medians of 3. The machine's load average was up to 180, so read wall times as upper bounds. The floor is one round
trip (55 ms) for a warm read, which must be fresh, and three for a write.

| Endpoint | Small: cold ms | warm ms | Large: cold ms | warm ms | warm CPU ms |
|---|---:|---:|---:|---:|---:|
| show | 132 | 48 | 126 | 68 | 2 |
| refs | 110 | 55 | 133 | 51 | 2 |
| one commit | 168 | 67 | 282 | 51 | 3 |
| history, 100 commits | 188 | 50 | 514 | 61 | 8 |
| history of a path, 1,000 commits examined | 178 | 66 | 999 | 143 | 89 |
| directory | 207 | 55 | 311 | 75 | 3 |
| recursive tree, before the change below | 170 | 65 | 411 | 87 | 11 |
| raw file | 197 | 84 | 392 | 54 | 3 |
| changes since an old tag, before the change below | 197 | 42 | 903 | 67 | 17 |
| archive (15 MB for the large one) | 166 | 56 | 1,277 | 613 | 554 |
| events | 207 | 121 | 205 | 128 | 7 |
| create a commit | 279 | 190 | 496 | 189 | 19 |
| update a ref | 377 | 156 | 397 | 185 | 6 |
| fork | 419 | 304 | 389 | 318 | 17 |

The remaining writes, one request each through a balancer of 3 instances, on a repository of two commits and on redis (94,856 objects):

| Endpoint | Small ms | Large ms |
|---|---:|---:|
| create | 164 | 175 |
| configure | 246 | 243 |
| restore a ref | 318 | 354 |
| rename, which is four operations in sequence | 913 | 1,125 |
| delete | 312 | 248 |

The archive is the slowest single request. `git archive --format=tar.gz -1` of the same commit uses 830 ms of CPU, so I
left it. A fork costs the same at both sizes.

## The worst case was not in that table

The table times first pages. The first design computed a whole tree difference breadth first, which needs the fewest
round trips, and cut each page out of it by offset. That is quadratic for a client that reads every page. On a tree of
200,000 files, in 200 pages of 1,000:

| Design | CPU per page | CPU for all pages | First page, cold |
|---|---:|---:|---:|
| Whole difference, cursor is an offset | 238 ms | 48.9 s | 914 ms |
| **Depth first from the cursor's path, siblings prefetched** | 7 ms | 1.6 s | 374 ms |

Recursive trees and changed paths now use the second. An archive needs every path, and keeps the first.

## History

The first cursor held the tip and an offset, so each page walked from the tip again: 69 s for all pages of redis, against 0.18 s for `git log`.
Part of that was the walk itself ([merge-histories.md](merge-histories.md), which has the method).

| Option | Result |
|---|---|
| The cursor holds the walk's queue | Not built. Without the visited set it repeats commits whose times are out of order, and its length has no bound. |
| **The cursor restarts from a commit** | Chosen. When the queue holds one commit and no root has been listed, every listed commit descends from it. So the rest is exactly its history. The format is unchanged, and any instance serves the page. |
| **An instance caches the order from offset 512 on** | Chosen for histories where that seldom happens, such as git.git. An instance's first deep page of those still walks from the last restart, at about 2 µs per commit. |

| CPU ms for all pages | 1,000 per page | 100 per page | `git log --format=raw` |
|---|---:|---:|---:|
| redis, 13,533 commits | 266 | 286 | 210-238 |
| git.git, 83,404 | 1,362 | 1,708 | 1,495-1,587 |
| Extras, 101,559 | 1,243 | 1,166 | 1,206-1,311 |

Before, none of these ended within 10 s. What remains is inflating commits (35%), JSON (17%) and the walk (17%).

The history of a path now drops a commit at the first directory that equals a parent's, and reads each level in one batch. All its pages cost
0.07 to 0.87 times the CPU of `git log --full-history`.
