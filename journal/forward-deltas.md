# Forward deltas

## Problem

Once the walk was linear ([merge-histories.md](merge-histories.md), which has the method), a fetch 1,000 commits behind still cost up to 16
times git's CPU. Git with bitmaps copies stored entries, and so sends the newest version of each changed file whole. packlog compared up to 256
commits' trees to find the client's versions, and computed deltas against them ([fetch-deltas.md](fetch-deltas.md)). On melpa the comparison
was 97% of the time. On git.git, 5,000 behind, encoding was 58%.

The floor is git's way: copying. Inflating the newest versions alone costs more than git's whole fetch, so no faster encoder reaches it.

## Options

| Option | Result |
|---|---|
| Copy as git does | Git's CPU, but also git's bytes: 3 to 25 times what packlog sent 1 to 100 commits behind. |
| Store each object's predecessor, and encode at request time | Not built. It removes only the comparison. |
| Invert the stored deltas | Not built. It saves the search, but still inflates every whole version. |
| **Store the deltas at repack time, and give the rest a budget** | Chosen. |

A repack stores each object of the newest commits as a delta against the previous version of its path, within 1/32 of the pack. A fetch
passes once over their table and takes each whose base the client has or was just taken, so there is no cycle. For the other objects, a
fetch with complete history compares trees only up to 256 commits, and encodes at most about 1 MiB that it could copy. Shallow fetches have
no budget: git searches deltas for those too, and is slower.

| | CPU ms before | After | Git | Bytes over git's before | After |
|---|---:|---:|---:|---:|---:|
| django, 100 behind | 69 | 5 | 85 | 0.36 | 0.33 |
| django, 1,000 behind | 492 | 33 | 129 | 0.74 | 0.37 |
| redis, 100 behind | 90 | 4 | 42 | 0.18 | 0.16 |
| git.git, 1,000 behind | 1,045 | 250 | 315 | 0.79 | 0.19 |
| melpa, 1,000 behind | 554 | 16 | 34 | 0.89 | 0.60 |
| Extras, 5,000 behind | 387 | 51 | 108 | 0.90 | 0.58 |
| Beyond the stored deltas, so the budget alone: django, 5,000 behind | 1,372 | 173 | 469 | 0.77 | 0.86 |
| The same: melpa, 5,000 behind | 979 | 38 | 90 | 0.98 | 0.98 |
| The same: pytest, 30 behind an old commit | 56 | 50 | 36 | 0.62 | 0.83 |

The change also made tree comparison skip equal entries without parsing them. That was not measured alone.

## Costs

- melpa's stored pack grew from 18.37 to 18.86 MB, and its repack from 6.6 to 8.3 CPU seconds.
- A fetch outside the stored range sends more than before, as the last rows show, but not more than git. On a pack that is not optimized yet,
  it sent up to 1.37 times git's bytes.
- A cold request that reads the whole index also reads the table and the newest 128 KiB, at most 0.4 MB. A cold fetch 100 commits behind on django
  takes one round trip after the refs; 1,000 behind takes 13, mostly for rows.

## A design that was dropped

Stored as REF deltas, the entries could have been sent in location order with no change to the planner. But a base would then often follow
its delta, and a response that continues from a replacement pack could encode that base against the delta. They go first, parents before children.

## Open

A cold depth-1 clone of an old commit rebuilds every file from its newest version: [read-cpu.md](read-cpu.md#a-cold-clone-of-an-old-commit) has its round trips.
