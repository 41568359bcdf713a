# Unsorted trees and duplicate entries

## Problem

A push accepts unsorted trees, since real histories have them, and an import may also bring duplicate and `.git` entries. `changes` listed an
unchanged file as added and deleted. Reading every user of trees showed more of the kind: the pages of a directory with a duplicate never ended,
a new commit kept the last duplicate while a read returned the first, an archive held `.git`, and a change from mode 100664 to 100644 was listed, which git does not.

## Decision

Trees have two kinds of reader. Those that collect objects (fetches, bitmaps, repacks) must follow every entry. They were already right, because
a wrong order only makes them skip less. Those that read paths now all see one normal form: sorted, with the first entry of each name.

| Option | Drawback |
|---|---|
| Refuse such trees | Real repositories could not be imported. |
| Answer exactly as git does | Git's own diff is wrong on them, and paging by path needs unique paths. |
| **Normalize on reading** | Checking the order parses every entry: a third of a comparison of wide trees. So delta hints, which may be inexact, skip it, and a lookup takes the first match. |

The tests generate histories of shuffled trees with repeated names, and compare each reader with a model, before and after a repack.
