# Three-way merge

## Problem

A merge through the API must never produce another tree than `git merge-tree --write-tree`. It may report a conflict where git
finds none, but rarely. Two diffs of equal length can merge to different texts, so "any correct diff" is not enough.

## The line diff

| Option | Verdict |
|---|---|
| `go-git/go-xdiff`, a port of git's xdiff | Would be exact. It is LGPL, has no tagged release, and could not be downloaded. Not tried. |
| `epiclabs-io/diff3`, `nasdf/diff3` | Their documentation names other algorithms than git's histogram, and the second applies patches fuzzily. Not tried. |
| `go-udiff` (the diff of gopls) | Myers with a depth of 50. Used where the histogram search gives up. |
| **A histogram search and git's sliding of groups** | About 200 lines, with the same tie-breaks |

Git falls back to its own Myers variant where every common line of a region occurs more than 64 times. packlog then marks the diff as
approximate: a patch uses it, and a merge reports a conflict. The same happens once the search has taken 20 million steps plus 100 per line,
since it is quadratic if every second line changes and [no line is unique](bug-many-edits-conflict.md).

Newer versions of git compare a group again after sliding it. Where that can change the diff, packlog reports a conflict: see [the bug](bug-merge-differs-from-git.md).
It also reports one if both sides add a path with different content, although git merges that if one of the files is empty.

## Renames

Merging by path gives git's result unless git finds a rename. A rename matters in three cases:

| Case | By path | Git | packlog |
|---|---|---|---|
| Renamed on one side, changed on the other | conflict | often clean | conflict |
| Deleted on both sides, and renamed by one or to two names | clean | conflict | conflict if git [pairs the files differently](bug-stacked-merge-conflicts-on-common-base-name.md) on each side |
| A file is added to a directory that the other side renamed | clean | conflict | conflict if a file of a removed directory, or one that both sides deleted, [resembles an addition](bug-merge-conflicts-on-common-deletion.md) |

The guess was that following renames would be needed to stay under 5% of additional conflicts. It is not.

## Against git 2.56

`TEST_MERGE_REPOSITORIES=DIR:DIR go test ./internal/service/merge -run Real`, on the last 3,000 merges of each of django, flask, prometheus,
pytest and redis. The run on git/git reported no difference, but hit the test's timeout and is not counted.

| Merges | Count | Clean in git | Of those, conflicts here | Clean here, with another result than git |
|---|---:|---:|---:|---:|
| Real | 9,770 | 9,358 | 8 (0.09%) | 0 |
| Random: 12 distinct lines, with renames and deletions | 10,000 | 6,609 | 931 | 0 |

Several merge bases are merged with each other first. Git continues with conflict markers if that fails; packlog reports a conflict.
