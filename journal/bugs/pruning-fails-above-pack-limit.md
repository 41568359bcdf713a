# Pruning failed above one pack's objects

**Found by** the tester of known issues (a model).

**Symptom.** Above about 2 million kept objects, every pruning and purge failed, and each failure added a due marker.

**Cause.** A `condemn` carries one pack, which must fit `--maintenance-memory`. A failed collection wrote a new marker and kept
the old ones.

**Fix.** A pruning first commits the excess in packs of that size, each with a `condemn` without inputs, which every release
accepts. An exhaustive check of the collection model with this step found no loss in 1.3 million states. A collection deletes its
old markers once it has written the new one.

**Test.** `TestPurgeKeepsMoreObjectsThanOnePackHolds`, with a pause and a crash at every request, and
`TestFailingPruningKeepsOneDueMarker`.

**Cost.** None.
