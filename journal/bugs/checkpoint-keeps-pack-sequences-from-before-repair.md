# After a repair, a warm instance kept the former sequences of packs

**Found by** the simulation: seed 1,206,903 with the profile `generic`. `verify` reported a checkpoint that differed from the replay of the log, in `Pack.Contents`. It needs a store that loses slots.

**Cause.** A state that skips to a checkpoint reuses its own packs if their keys and slots are equal. A repair keeps both, but numbers the operations again.
An instance that skipped the repair's reset thus kept the former `AddedAt`, and wrote it to its checkpoints. Pins and prunings compare that number; no loss from it was observed.

**Fix.** A pack is reused only if all the fields that the log assigns are equal. A checkpoint that is already wrong is reported by `verify`, and can be deleted.

**Test.** `TestCheckpointReusesOnlyAPackWithEqualSequences`.

**Cost.** None, except that an instance loads the index of such a pack again.
