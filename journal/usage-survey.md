# Survey of everyday requests on real repositories

## Problem

The benchmarks push onto the tip of a just-settled repository and clone that tip. Users also start from older commits, merge, deepen, and
fetch lazily, and the default branch moves between repacks. Nobody had counted the round trips of those requests.

## Method

The branches and tags of pallets/click (15,519 objects), curl/curl (288,411) and django/django (565,599), in three states:

| State | How it was made |
|---|---|
| imported | `git push --mirror`, with compaction off |
| collected | and `packlog gc` |
| live | collected 20 commits before the tip; those were then pushed one by one, with background compaction |

A script ran 51 scenarios with stock git or the JSON API against a new `packlog serve` process (`GOMAXPROCS=4`), over the store of `packlog dev` at
30-80 ms. That is *cold*. *Warm* repeats the scenario on the same process: a push with new content to a fresh fork, or the same fetch, whose plan is then cached.
Round trips are the longest chain of store requests in the proxy's trace, over the whole git command. A cold sync takes one or two of them, so a cell is exact to
about one. Each cell is one run, on a machine with a load average of 20 to 75.

Each git scenario also ran against `git http-backend` (repacked, with bitmaps and a commit graph). Refs, shallow files and command output were compared with its
results, fetched objects were checked for connectivity, and pushed branches were fetched back with `fsckObjects`. API answers were compared with git's.
Click ran also over SSH with git 2.56, and its fetches in protocol v0. **No answer was wrong, and no request failed.**

## Results for django

The floor of a push is 3 round trips warm and 4 cold; that of a read is 1 warm and 2 cold. A shallow clone adds a sync for its tags. "Before, after" is around
the changes of [recent-history.md](recent-history.md), and "after" includes other work of the same days on the log and on merged packs.

| Scenario | Cold, imported, before | Cold, collected: before, after | Cold, live: before, after | Warm | CPU ms: cold, warm | Peer's CPU ms |
|---|---:|---:|---:|---:|---:|---:|
| push: new branch | 6 | 6, 4 | 8, 6 | 3 | 40, 10 | 97 |
| push: default branch | 6 | 6, 5 | 7, 5 | 3 | 40, 0 | 101 |
| push: from a depth-1 clone | 11 | 5, 5 | 8, 4 | 3 | 30, 30 | 126 |
| push: second to a branch | 7 | 6, 5 | 7, 6 | 4 | 70, 10 | 93 |
| push: default branch has moved | 6 | 6, 5 | 7, 5 | 3 | 60, 10 | 93 |
| push: base 5 commits old | 5 | 10, 5 | 7, 4 | 3 | 60, 10 | 98 |
| push: base 500 commits old | 6 | 10, 7 | 7, 8 | 5 | 70, 10 | 99 |
| push: forced, after a rebase | 7 | 8, 5 | 8, 6 | 3 | 80, 10 | 134 |
| push: merge of the default branch | 7 | 6, 5 | 7, 6 | 4 | 70, 10 | 106 |
| push: fast-forward of a protected branch | 9 | 10, 5 | 6, 5 | 4 | 70, 20 | 73 |
| push: revert to old files | 6 | 6, 5 | 8, 4 | 3 | 60, 20 | 98 |
| push: renamed directories | 6 | 5, 4 | 6, 4 | 4 | 60, 110 | 103 |
| push: 100 commits | 6 | 6, 4 | 8, 7 | 4 | 120, 110 | 259 |
| push: 3,000 files | 8 | 7, 6 | 8, 7 | 5 | 560, 560 | 903 |
| push: new 30 MiB file | 10 | 9, 8 | 12, 11 | 6 | 380, 310 | 1423 |
| push: edit of a 20 MiB file | 10 | 11, 10 | 11, 10 | 9 | 590, 820 | 883 |
| push: branch at an old commit | 6 | 6, 5 | 5, 4 | 3 | 60, 10 | 76 |
| push: annotated tag | 6 | 5, 5 | 4, 5 | 3 | 50, 0 | 80 |
| push: 500 tags | 6 | 7, 6 | 5, 6 | 4 | 90, 20 | 352 |
| push: delete | 4 | 4, 4 | 4, 4 | 3 | 20, 0 | 29 |
| clone: depth 1 | 20 | 5, 5 | 13, 11 | 2 | 50, 20 | 2506 |
| clone: depth 50 | 21 | 16, 8 | 15, 10 | 2 | 160, 10 | 2632 |
| clone: depth 1 of an old tag | 23 | 21, 23 | 20, 23 | 2 | 950, 30 | 1854 |
| clone: treeless, with checkout | 25 | 11, 10 | 17, 14 | 1 | 260, 50 | 2785 |
| clone: depth 1, blobless, sparse | 17 | 7, 5 | 13, 10 | 2 | 70, 0 | 236 |
| fetch: depth 1 of a commit 30 old | 19 | 13, 5 | 13, 4 | 2 | 210, 10 | 2440 |
| fetch: 3 commits | 18 | 13, 4 | 12, 10 | 1 | 90, 0 | 104 |
| fetch: 100 commits | 20 | 18, 9 | 19, 10 | 1 | 380, 0 | 458 |
| fetch: 20 commits, 300 local branches | 18 | 15, 11 | 15, 11 | 1 | 210, 20 | 258 |
| fetch: `--deepen=100` | 21 | 17, 7 | 17, 11 | 1 | 270, 0 | 643 |
| fetch: `--shallow-since`, 300 commits | 23 | 21, 17 | 20, 17 | 1 | 740, 20 | 1204 |
| lazy fetch: checkout | 10 | 7, 5 | 7, 4 | 0 | 420, 30 | 3867 |
| lazy fetch: trees | 14 | 10, 4 | 10, 3 | 0 | 100, 0 | 136 |
| lazy fetch: one blob | 7 | 5, 3 | 5, 2 | 0 | 60, 0 | 80 |
| API: tree | 9 | 4, 3 | 4, 2 | 1 | 60, 10 |  |
| API: file | 13 | 5, 3 | 6, 2 | 1 | 50, 0 |  |
| API: file 500 commits old | 12 | 10, 10 | 9, 7 | 1 | 70, 0 |  |
| API: log | 8 | 8, 4 | 8, 3 | 1 | 50, 10 |  |
| API: log of a path | 11 | 8, 10 | 11, 8 | 1 | 130, 60 |  |
| API: changes of the tip | 9 | 8, 3 | 5, 2 | 1 | 40, 0 |  |
| API: compare 500 commits | 21 | 11, 11 | 12, 9 | 1 | 100, 20 |  |
| API: archive | 16 | 7, 3 | 13, 10 | 1 | 870, 730 |  |
| API: commit | 16 | 6, 4 | 7, 5 | 3 | 60, 10 |  |
| API: new branch | 6 | 5, 4 | 5, 5 | 3 | 40, 10 |  |

Whole-history requests on curl, before the changes, as cold round trips / cold CPU ms / warm CPU ms. The client's indexing sets their wall time.

| Request | Imported | Collected | Peer's CPU ms |
|---|---|---|---:|
| full clone | 56 / 2,930 / 90 | 38 / 500 / 80 | 897 |
| single branch | 58 / 3,010 / 200 | 35 / 610 / 160 | 949 |
| blobless, with checkout | 26 / 3,340 / 90 | 12 / 240 / 40 | 1,558 |
| `--unshallow` | 42 / 4,880 / 260 | 45 / 1,270 / 150 | 5,546 |

Commands on django, as new processes, in seconds: `repo show` 0.18, `repo list` 0.27, `repo fork` 0.45, `repo rename` 1.04, `repo delete` 0.27, `log` 0.86, `verify` 10.1.

## Gaps, by what users lose

| Gap | Outcome |
|---|---|
| An API commit that gave a submodule a new `id` without a `mode` was refused, against the documented default. A model's review found it, not the survey. | Fixed |
| A push took up to 6 sequential reads on a cold instance, and one even on a warm instance if the tip's tree exceeded 4 MiB | Fixed: [recent-history.md](recent-history.md) |
| Any read a few commits behind the tip, or after the tip had moved, took 6 to 16 | The same |
| An upload waited for another sync if the head was older than 8 round trips: after a slow client, a long validation, or on another instance | Belongs to the [commit policy](commit-policy.md) |
| Beyond the recent history, each directory level costs two round trips, for rows and for entries | Open |
| So does a new tree of the default branch that the optimized pack already has from another branch. Django's backports cause this in the live state. | Open. The upload's copy is loaded, but an object is read at its lowest location. |
| An imported pack has no prefix and no graph | Accepted: background compaction replaces it |
