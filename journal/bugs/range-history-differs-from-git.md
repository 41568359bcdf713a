# The history of a path in a range differed from `git log`

**Found by** comparisons with git (a model).

**Cause.** Git does not simplify a merge to an excluded parent, but knows only the exclusions that its walk has marked by then.

| Rule | golang/go, ranges around merges | Random graphs with equal or skewed times |
|---|---|---|
| Use the exact set of excluded commits | 2 of 360 differ | |
| Repeat git's marks, down to the time of the oldest merge with an excluded parent | 0 of 3,000 | 31 of 3,000 |
| **Mark down to the oldest commit of the range, and only through the parents that simplification has kept** | 0 of 3,000 | 0 of 3,000 |

In 22 of the random queries, git 2.56 also lists an ancestor of the excluded commit, contrary to its manual. packlog omits it, and the table counts those as equal.

**Test.** `TestHistoryOfARangeEqualsGitLogWithSkewedTimes`, with one graph for each half of the last rule.

**What failed.** 2,400 queries on graphs whose times were skewed by at most 8 commits showed no difference.
