# Writes that waited at a paused instance reached the next repository of their name

**Found by** an independent model test that recorded clients under faults.

**Symptom.** During a pause of 10 s, a name was deleted or renamed, and created again. A waiting push, API commit and Git LFS upload were applied to the new repository, and acknowledged.

**Cause.** The deletion counted as [too close to tell](paused-write-overwrites-later-change.md). That refused a push only while the name was still deleted.

**Fix.** The same: the arrival has an upper bound inside the pause, so the deletion follows it.

**Test.** The cases with a reused name in `TestWriteThatWaitedDoesNotOverwriteALaterChange`.

**What remains.** The deletion follows the arrival by under 2 s, and its writer's clock is behind by more than that delay.

**Cost.** That of the same fix: a valid write is refused if its name changed during the pause and the time of its input is unknown.
