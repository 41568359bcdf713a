# A paused write other than a push replayed the whole log, and reads waited

**Found by** the developer (a model) who fixed [the same for pushes](paused-pusher-replays-log.md), as its remainder and a lead.

**Symptom.** An instance was paused after the upload of a setting, a merge's reservation or a Git LFS registration, while a ref was deleted and the ref table was collected. It then read all 300 slots, and every read of that repository waited.
A request that was paused between its sync and its lookup of a ref also replayed the log, and a background task did so a second time.

**Cause.** Slots were skipped only if all waiting uploads were pushes, because other authors may need the states around their slot. A lookup always rebuilt the old state, and the background task reloaded the cached one although a later checkpoint existed.

**Fix.** The instance always skips, so reads never wait for an author. Reservations, Git LFS registrations, refusals and settings that are still in effect continue on the later state.
Any other author replays the log by itself, and gets the same states as before. `GetRef` takes a ref from the fresh state if that proves it unchanged, and the background task first skips to the latest checkpoint.

On real processes with 17,000 refs and 1,500 slots, at 30-40 ms, a read after the paused change of a setting took 0.3 s in place of 2.2 s. Beside a paused fork's replay of 400 slots it took 0.3 s, and the fork 1.3 s. One run each.

**What remains, by necessity.** A request that needs an exact old state, such as a fork, a rename, a maintenance step or the old value of a changed ref, replays the log once its table and the checkpoints before it are deleted. No other stored object holds that state. Only that request waits.

**Wrong guess.** That reads also waited for the background replay: they skipped to the checkpoint beside it.

**Test.** `TestPausedWriteWithALostRefTableDoesNotReplayTheLog`, `TestReplayForTheStatesOfAnOperationDelaysNoRead`, `TestReadOfAnOldStateWithALostRefTable` and `TestReplayOfAnOldStateIsNotRepeatedForTheCachedOne`. Each failed without its change.
The simulation's logs are too short for the skip, so it was also run with the limit of 256 slots set to 0.

**Cost.** One sync for a lookup that finds its table lost. Several authors that need exact states each replay the log.
