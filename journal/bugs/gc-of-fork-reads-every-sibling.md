# `gc` of a fork read the logs of its siblings one at a time

**Found by.** The core tester (a model).

**How it showed.** It took 72 s with 1,000 forks.

**Cause.** The collection of the source checks each pin against its holder's log, in sequence.

**Fix.** The holders are read concurrently, in sweeps too. Only pins that are not held take the sequential path.

**Test.** `TestExhaustiveCollectionReadsTheForksConcurrently`.

**Notes.** It still reads every sibling.
