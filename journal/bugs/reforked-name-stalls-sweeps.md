# A name that was forked and deleted many times stalled the sweeps

**Found by.** The growth tester (a model).

**How it showed.** After 200 deleted forks of one name had expired together, all three instances stayed in that collection for
over 120 s, and an unrelated expired repository was not released. After 200 renames between two names, `gc` took over 70 s.

**Cause.** Each expired deletion repeated `hasForks`, which read an ancestor's log once per source, although all sources named one
repository. `recoverSources` and `recordDroppedObjects` also read once per source and ancestor.

**Fix.** `hasForks` runs once for all expired deletions. Each of the three loops has its own `stateCache`, and so reads a name once.
The recovery of a lost pin clears the cache before it writes. A cache for the whole collection was rejected: it would be older than
the states that later steps read, and could lack the pins of their sources.

**Test.** `TestExpiryOfManyForksOfOneNameIsNotQuadratic`, `TestCollectionAfterManyRenamesBetweenTwoNamesIsNotQuadratic`.

**Notes.** The release of each source still takes two sequential commits, and all instances can take part. The unrelated repository
now waits 81 s, against 27 s with 200 different names (one run each).
