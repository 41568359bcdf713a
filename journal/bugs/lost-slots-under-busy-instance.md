# A busy instance continued after lost slots

**Found by** the tester of known bugs (a model). The store restarted at once without its 3 newest slots. A push that another instance
committed into the gap disappeared. If the store failed no request, two conflicting pushes both got `ok`.

**Cause.** Only a pause of 12 round trips made a slot suspect, nothing tied a slot to its predecessor, and the writer of a checkpoint ignored the gap in its own listing.

**Fix.** [Any failed request makes the slot suspect](lost-slot-then-retried-write.md). Three rules need neither a failure nor a clock: a slot holds the
digest of its predecessor; a writer proves that slot n-2 follows a stored slot before it writes n; and a verdict waits until requests from after the start of its upload have shown
the two slots before it. An instance writes missing slots again if a later slot or a checkpoint relies on them and their packs are stored. The digest is
an optional field that 0.2.0 ignores, and a slot that `repair` rebuilt matches any.

**What remains.** A push that is in flight during the loss can get `ok`: the loss may follow its last store request, whichever that is. If two writes are in flight, one may reuse a lost number
while the other lands after it. The log is then reported as damaged, and needs an operator (`TestPushInFlightDuringASilentLossStaysReadable` is expected to fail).
A checkpoint of the state before a `repair` needed [another fix](running-instance-checkpoints-after-repair.md).

**Test.** `repolog/continuity_test.go` and `gap_test.go`. An experiment in virtual time deleted 1 to 3 slots under 5 pushing instances. In 1,500 runs it lost no push that began
afterwards, and 57 logs needed an operator.

**Wrong guesses and alternatives.**
- With the confirmation after failures alone, 1 of 8 restarts left a gap. Refilling below later slots still left 1 of 8; below checkpoints too, 0 of 16.
- Each writer first checked only its own slots. The experiment's first run then lost pushes, probably because writers took turns and detached more than two.
- The digest was first computed from the state that the writer had planned with. Simulation seed 175 found that a lost ref table replaces that state, which made an intact log damaged.
- Reading the predecessor after the write and before `ok` would cost each push a round trip, and protect only pushes in flight.
- Skipping a detached slot would discard every later one if a single old slot were replaced. Deleting it is unsafe, because a delayed DELETE could hit its successor.

**Cost.** 6 bytes per slot. A quiet push takes 3 or 4 more GETs of 128 bytes, and no more round trips. In `commitload`, p99 from the upload rose from 4.0 to 4.7 round trips
in the burst and from 5.6 to 6.5 at 1,000 pushes a second; the cost rose by 1 to 8%. In `burstmodel`, p90 of a push rose by 0.5 to 0.9 round trips.
