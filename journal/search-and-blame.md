# Search, blame and renames without a clone

## Problem

Agents and reviewers downloaded archives or cloned to search, to blame, or to see that 1.4 MB of a patch was one renamed directory.

## Decisions

- **No search index.** One would cost every push, and most repositories are never searched. Without help, package `regexp` is barely faster than git, so the search first looks
  for literals that every match must contain, and runs the expression only on those lines.
- **Myers' algorithm and the indent heuristic** for blame and line counts. Merges use the histogram algorithm, but `git blame` and `git diff --numstat` do not, and the choice changes their answers.
- **Blame skips commits through the changed-path indexes,** which is most of its lead on small files.
- **Renames are detected once for all pages.** At first each page repeated the detection: 6.1 s for five pages, against 2.8 s. Counting equal lines instead of sorting them, and not copying them, gave 2.2 s.
- **`exclude` with `path` repeats git's walk,** whose result depends on commit times. [Two earlier rules](bugs/range-history-differs-from-git.md) differed from git.
- **Patches with binary files are refused,** because the parser inflates them before any limit applies.

## Figures

CPU seconds on golang/go, on a warm instance and a loaded machine, one run each. Git is 2.56, with a commit graph but without changed-path filters. Every answer equals git's.

| Request | packlog | git |
|---|---:|---:|
| Search, five patterns with literals | 0.58-0.68 | 1.57-1.81 |
| Search for `[0-9]{17}[a-f]` | 3.36 | 4.47 |
| Blame of `src/runtime/proc.go` | 1.16 | 1.93 |
| Blame of 12 random files, together | 0.14 | 5.86 |
| Renames and line counts over 100 commits | 0.25 | 0.29 |
| The same over 3,000 commits, 4,967 files | 2.17 | 1.59 |
| The same with a table for fingerprints, no tree comparison for later pages, and no alignment of edits; three runs | 1.73-1.83 | 1.37-1.64 |
| 3,000 commits with `exclude`, with their messages; git printed only IDs | 0.10 | 0.02 |

## A comparison over 3,000 commits

The profile had no single cause: a quarter is inflation, and the rest is spread over fingerprints, line hashing, the search and allocation.
Each row adds one change. The figures are median CPU seconds of builds that ran alternately with git on a loaded machine, over 11 and 9 different ranges.

| Change | First series | Second series |
|---|---:|---:|
| git | 1.65 | 1.68 |
| None | 1.75 | 1.67 |
| Fingerprints update their table in batches without a branch; a destination is read only for sources of a similar size | 1.69 | |
| Myers' inner loop without iterators | 1.64 | |
| An open-addressing table of lines instead of a map, and lists of known size | 1.63 | |
| A blob is opened at the location that its prefetch found | 1.59 | 1.52 |
| Reused buffers for both texts | | **1.37** |
| Eight times the sources per index. Not kept. | | 1.42 |

The patch takes 2.00 against git's 2.29, and took 2.25. The first request of a cold instance takes 1.85, and 2.48 as a patch.

A later series, with the whole build before and after, had a smaller margin. The last row was not used for tuning.

| Request | Before | After | git |
|---|---:|---:|---:|
| Renames and line counts, 11 ranges | 2.16 | 1.71 | 1.81 |
| The patch, 9 ranges | 2.72 | 2.37 | 2.42 |
| Renames and line counts, 9 ranges that are 6,000 commits older | 1.65 | 1.34 | 1.33 |
