# MinIO overwrites a slot after a read error (partly open)

**Found by** the core tester (a model). With EIO injected into MinIO's read of a slot, two conditional PUTs both got 200, and the first push
was lost.

**Cause.** MinIO took a failed read for an absent object. Its commit `18f97e70b` fixes that, and no release tag contains it.

**Fix.** On MinIO and versitygw, a writer needs a proof of the slot's absence that is at most 1.5 round trips old, also for a retry. A verdict is read back
2 round trips later, and an overwritten one gives an unknown outcome. The reproduction, which lost a push in an ordinary race, now passes. If the first writer
has built on its slot, [the next slot's digest](lost-slots-under-busy-instance.md) shows the overwrite to every reader.

**What remains.** A PUT can be delayed for any time between its sender's last check and the store. If the store then ignores the condition, it destroys the slot
after the first writer's last read, however late that is. So no protocol in which two writers send different bytes to one key is safe. A key per writer would need
listings, from which MinIO omits keys under the same fault. A store that loses writes in a power cut is similar: no request shows whether a write is synced.

So the reproduction still fails rarely on a loaded machine: 1 of about 800 races lost a push, and another run got status 500. That status follows if the delayed writer reads
its competitor's slot and writes the next one before its own PUT arrives (`slot 3 follows a lost slot 2`). With the PUT held in a proxy, at a latency of 30 to 80 ms,
no push was lost up to 0.15 s, and some from 0.2 s on. The comparison of cached slots was a wrong guess: both symptoms also occur in a build without it.

**Test.** `TestRaceOnAStoreThatIgnoresConditionsLosesNoAcknowledgedPush`. `TestPushSurvivesAStoreThatOverwritesItsSlot`, which delays the PUT for a second, and
`TestPushSurvivesAStoreThatLosesItsSlot` are expected to fail.

**Cost.** On those two stores only: 3 round trips and a GET per push, and one more of each where the proof is too old.
