# A push was validated on the latest checkpoint of a lost history

**Found by** seed 701,987 of the simulation, and then by an independent model test on real processes. The store lost slots, and a delayed PUT stored `latest` of the lost history. A cold instance accepted a push
whose parent existed only there, and every mirror clone failed.

**Cause.** A cold reader publishes `latest` unconfirmed, so that a push can validate while the later slots load. The hash chain checks it, unless the reader skips to a checkpoint.
[Each skip confirms the last applied slot](upload-relies-on-lost-slot.md), but exempted one that no request had shown, except before a delta.

**Fix.** On a store that may lose writes, every skip also confirms a slot that is known only from a checkpoint. That alone would have failed each cold instance for good, as it already did before
a delta or a single slot. So an instance that finds another record in the slot of `latest` deletes `latest`. Its requests in flight get 503, and the next ones succeed.

**Cost.** One GET beside the read of a full checkpoint that is newer than `latest`. None with the profile `aws`.

**Test.** `TestLogThatLoadedALostLatestCheckpointFailsAndTheNextOneLoads`.
