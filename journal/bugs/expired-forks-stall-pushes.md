# Releasing the pins of deleted forks stalled the pushes to their source

**Found by.** The core tester (a model).

**How it showed.** With 10,000 forks, commits took 11 to 13 s while a sweep released 100 of them.

**Cause.** Each released pin scanned all pins for each retained pack, on every instance and under the reader's mutex.

**Fix.** The pins are sorted by ID, so a pack needs a binary search. One `Unpin` makes one pass, whatever its count of pins. The resulting state is
the same.

**Test.** `TestUnpinIsNotQuadraticInTheForks`. `TestUnpinKeepsExactlyThePacksThatAPinCovers` compares the result with the scan.

**Notes.** An `Unpin` still takes time in proportion to the forks, and each checkpoint holds all pins: 3.8 MB at 10,000 forks.
