# A pack that MinIO could not read defeated the recovery from a clone

**Found by** an independent model test of the operator's tools.

**Symptom.** After the refs had been pushed again, `gc NAME --retention 0s` exited with 1 on every run, and clones kept failing.

**Cause.** MinIO answers 503 for bytes that fail its checksum. The pack reader took that for an outage, so the pruning never left the pack out.

**Fix.** In `gc NAME --retention 0s` and `repair`, a pack is damaged if its reads fail for the whole retry period while the store answers for another key. A pruning drops it only if intact packs hold everything that the refs reach.
Runs with a retention do not detect it, since the failure may be temporary.

**Test.** `TestCollectionDropsAPackWhoseReadsTheStoreFails`.

**Cost.** One more request per retry of a pack read in those commands. Servers do not detect it, so that an outage gets no extra load.
