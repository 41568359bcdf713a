# Three-way merge

## Problem

A merge through the API must never produce another tree than `git merge-tree --write-tree`. It may report a conflict where git
finds none, but rarely. Two diffs of equal length can merge to different texts, so "any correct diff" is not enough.

## The line diff

| Option | Verdict |
|---|---|
| `go-git/go-xdiff`, a port of git's xdiff | Would be exact. It is LGPL, has no tagged release, and could not be downloaded. Not tried. |
| `epiclabs-io/diff3`, `nasdf/diff3` | Their documentation names other algorithms than git's histogram, and the second applies patches fuzzily. Not tried. |
| `go-udiff` (the diff of gopls) | Myers with a depth of 50. Used for patches once the steps are used up. |
| **A histogram search and git's sliding of groups** | About 200 lines, with the same tie-breaks |

Git falls back to its own Myers variant where every common line of a region occurs more than 64 times, and since some version after 2.39
also for a group that has moved ([the bug](bugs/merge-differs-from-git.md)). packlog first reported a conflict in both cases: 9 of 105 clean merges of
repetitive text. It now has that search, with git's shortcuts, and follows git 2.56: 0 of 105. One tie-break was found only by the differential test: git
passes the texts in the opposite order when it aligns the second one.

A conflict that git lacks remains in two cases:

- The search has taken 20 million steps plus 100 per line. It is quadratic if every second line changes and [no line is unique](bugs/many-edits-conflict.md).
- A file with conflicting edits is renamed to a path that the other side added. Git prints `CONFLICT (rename involved in collision)`, but may exit with 0.

## Renames

The first design merged by path, and reported a conflict wherever a rename could matter. The figures below are its own.
[Renames are now followed](merge-renames.md).

## Against git 2.56

`TEST_MERGE_REPOSITORIES=DIR:DIR go test ./internal/service/merge -run Real`, on the last 3,000 merges of each of django, flask, prometheus,
pytest and redis. The run on git/git reported no difference, but hit the test's timeout and is not counted.

| Merges | Count | Clean in git | Of those, conflicts here | Clean here, with another result than git |
|---|---:|---:|---:|---:|
| Real | 9,770 | 9,358 | 8 (0.09%) | 0 |
| Random: 12 distinct lines, with renames and deletions | 10,000 | 6,609 | 931 | 0 |

Several merge bases are merged with each other first. As in git, their conflicts stay in the virtual base.
