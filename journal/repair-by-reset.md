# A repair appends a reset

## Problem

`repair` wrote rebuilt slots in place. An instance that had applied the lost ones kept its state until a listing showed it a marker key, and
could decide a push on that state: three tests of known bugs showed it, and the manual told operators to stop every instance. Afterwards
the first request replayed the whole log. For conflicting histories, the operator had to delete slots by hand.

## Options

| Option | Result |
|---|---|
| Keep markers, and list before each write | One more round trip per slot, and still a race. A hash chain also rules out rewriting a slot. |
| A reset that names a permanent checkpoint | Not built. Backups, retention and readers would each need an exception for that key. |
| A reset that holds only the rebuilt slots | Not built. Each running instance would replay the log from before the gap. |
| **A reset that holds the state and the rebuilt slots** | `State.Apply` stays a pure function that works from any state. The slot is as large as a fork's first one. |

Put-if-absent orders the reset with every write, so no clock or listing is involved. If an instance wins the slot, `repair` applies that
slot to the repaired state and tries the next; if it contradicts the rebuilt slots, the command plans again.

## Hazards

`repair/model_test.go` explores 3,000 to 4,000 states of three pushers, two collectors and a repair, and fails without each of seven rules.
It was written after the code, from a list of hazards that preceded both. It does not model an instance that is ahead of the stored head,
which the confirmation of predecessors covers, or a second repair.

A lost slot may have replaced any pack, and a collector may act on that much later. So `repair` copies the repository's own live packs from before the gap,
unless a later checkpoint or the digests prove that it has the lost history's packs. Packs that only a pin retains are not copied.

## Digests

A hash chain shows that a slot is missing, but not what it held: its time and writer ID cannot be guessed. Each slot therefore also has the XOR of
all accepted upload IDs, for 18 bytes. The slots around a gap give the XOR for the gap, and Gaussian elimination finds that subset of up to 96 doubtful uploads.
If there is none, an upload is lost, and `repair` says so.

| 400 random logs | Rebuilt | Ambiguous |
|---|---:|---:|
| Without digests | 366 | 34 |
| With digests | 400 | 0 |

The search still chooses the order, so it is not complete. Digests first made it worse: they confirm pushes that change no ref, and 13 of 10,000 logs were refused.
It now bounds each push's slot by the values that other uploads observed, moves operations without a pack before it invents a fence, and starts each restart with another move.
Of 80,000 logs that were not used for that work, half of them with digests, it refuses one (seed 28195).

## Winning the slot

| Option | Result with 8 instances that push without a pause |
|---|---|
| Race for each next slot | Unbounded. A combiner knows each slot a round trip earlier, and a reset with many refs takes longer to write than several slots. |
| A placeholder ahead of the head | Not built. Instances would answer 500 at it, and it leaves a gap if the pushes end. |
| **After a lost race, commit an advisory `ReserveSlot`** | Its lifetime doubles from 1 s. A reset whose write takes 1.5 s wins, and no push fails. |

## A lost reset

A reset has no upload, and its floors and pack copies follow from no other operation, so 9 of 12 test logs that had lost one could not be repaired.
`repair` now stores a copy of the slot for a grace period, and trusts it if the next slot or a checkpoint has its hash. All 12 are repaired.

## A gap behind a checkpoint

A checkpoint hides a gap from instances, so `verify` may find it only after collection has deleted the gap's uploads. No order of the remaining
uploads explains the checkpoint then, and `repair` refused a repository whose state was exactly known.

| Option | Result |
|---|---|
| Invent a push from the checkpoint's refs | Not built. It cannot explain packs, pins or settings, and the log would show an operation that nobody sent. |
| **Reset to the checkpoint and the slots after it, and mark the gap as lost** | No ref changes. Whatever would replay the gap gets an error, not a wrong state. The simulation no longer skips these logs. |

It is refused while a later deletion is restorable, because that restore replays the log from a checkpoint which the repair deletes.

## A tail from before the reset

The simulation found that a cold reader without `latest` applied such a tail, failed on a superseded slot, and did so again for every request.
A reader now ignores a tail that ends before a listed checkpoint. Skipping the confirmation of slots before a reset was rejected: it could acknowledge a discarded push.
