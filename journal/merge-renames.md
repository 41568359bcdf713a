# Following renames in a merge

## Problem

Merging by path gave few extra conflicts on public histories, so renames seemed unnecessary. That guess was wrong for agents:
after one directory rename, 20 of 20 branches conflicted that git merges.

## Decision

`git/renames` has git's three steps, by content, base name and similarity, with its scores, limits and tie-breaks. `treemerge` reads a subtree that only one
side changed only if that side deleted a file whose new path matters. Directories are linked nodes and not paths, so memory follows the number of changes.

## Against git 2.56

| Merges | Count | Clean in git | Of those, conflicts here | Other results than git's |
|---|---:|---:|---:|---:|
| The last 3,000 each of git/git and pytest | 6,000 | 5,601 | 0 | 0 |
| Random: renames, modes, attributes, and two merge bases in a third | 20,000 | 9,830 | 1 | 0 |

That conflict, at seed 19536, is [fixed](bugs/rename-onto-common-addition-in-merge-base.md). The count omits [the conflict that git prints and ignores](three-way-merge.md#the-line-diff).

## Wrong guess

That the labels of conflict markers in a virtual base cannot matter, since no result holds them. Their length affects the similarity of the file,
and made 1 of 10,000 random merges clean that conflicts in git.
