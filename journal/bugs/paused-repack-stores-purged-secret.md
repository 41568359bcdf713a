# A paused repack stored a purged secret

**Found by** the tester of known issues (a model).

**Symptom.** An instance was paused for 2 hours in a repack, while a purge exited with 0. It then stored the secret under `packs/`
and crashed, and no sweep found it.

**Cause.** The repack checked its inputs once, before the first attempt of the write, and the marker that covers the write is due
after an hour.

**Fix.** The body of every maintenance output checks the log, with a state at most 10 s old, each time its last byte is read. If a
pruning or deletion has invalidated the operation, the request never completes. That read follows the start of the request, so an
instance that pauses after it leaves a stalled request, which the store ends. The purge's marker covers the rest.

**Test.** `TestRepackThatWasPausedAcrossAPurgeStoresNothing`.

**What failed.** Further markers after 6 hours, 2 days and 14 days covered only pauses up to that length, and kept a purged
repository from settling.

**Cost.** A sync of the log per 10 s in which an output is hashed or sent.
