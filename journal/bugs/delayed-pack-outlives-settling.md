# A delayed write under `packs/` stays until the repository's next change (open)

**Found by** the simulation, which exempts it.

**Symptom.** An unused pack stays in the bucket. No client can read it, and a purge or `gc NAME` deletes it.

**Cause.** A due marker covers such a write for an hour. It outlives that if its writer is paused for longer and crashes directly after the write, or if the network delays a copy until a collection with a grace period below 15 minutes has deleted the pack.

**Why no sweep can find the first.** The write is its sender's last request, so outside `packs/` the bucket equals one without it. Finding it takes requests that grow with the number of settled repositories, which must cost none.

**Failed attempts for the second.** A collection that deletes a pack younger than 16 minutes left a marker. That fixed it, and failed 12 tests, which require that `gc` without a grace period leaves no work.
Keeping the writer's marker only after a failed attempt needs the store's failure hook, which the log's own hook replaces, and would miss hedges.

**Test.** `TestSweepsFindADelayedPackOfASettledRepository` is expected to fail.

**Cost.** None; nothing was changed.
