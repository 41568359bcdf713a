# A busy instance hid a gap with a checkpoint

**Found by** the tester of known bugs (a model). The store restarted at once without its 3 newest slots. A push that another instance
committed into the gap disappeared.

**Cause.** A restart of less than 12 round trips made no slot suspect, and the writer of a checkpoint ignored the gap in its own listing.

**Fix.** [Any failed request makes the slot suspect](bug-lost-slot-then-retried-write.md). The writer of a checkpoint compares the listed
slots with its cached frames. An instance writes missing slots again if a later slot or a checkpoint relies on them and their packs are
stored. Otherwise it writes no checkpoint, and the gap stays visible.

**Test.** `repolog/gap_test.go`. `TestConflictingPushesAcrossASilentLossOfSlots` is expected to fail: if a store loses slots without failing
a request or pausing for 12 round trips, and another instance commits into the gap at once, both get `ok`. The log then needs `repair`. A
PUT cannot be conditional on another key, so a read before each write would only narrow that interval.

**Wrong guesses and alternatives.** With the confirmation alone, 1 of 8 restarts left a gap. The guess was a restart that fails no request,
but refilling below later slots still left 1 of 8. Both gaps were at slot 24 or just before it, which suggests a checkpoint PUT that was in
flight across the restart. With refilling below checkpoints too, 0 of 16.

**Cost.** A cached slot that a checkpoint's listing lacks is read again.
