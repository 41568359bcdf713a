# A repair dropped the pin of a fork, and collection then deleted the fork's packs

**Found by** an independent model test of upgrades and repairs.

**Symptom.** A source lost the slot of a pin and its upload. `repair --force` and `verify NAME` exited with 0, and two hours later clones of the fork failed.
`repair --discard` dropped a pin in the same way. Every collection of the source and the fork then asked for `recover`.

**Cause.** Only the pin leads from a source to its fork. `repair` found forks through the pins that remained.

**Fix.** If neither the digests nor a checkpoint prove the rebuilt slots, `repair` searches the other logs for holders, and stores the links that `recover` would.
It reads every name if the plan is ambiguous or discards operations, and otherwise only the names that have an upload.
The search follows the reset, so that it does not prolong the outage. An unchecked link from the name to itself, stored before the reset, stops its collection until the search has ended.
A name whose log is unreadable gets an unchecked link too. `repair FORK` starts the same search if a source lacks its pin, which heals a bucket that 0.4.0 has repaired.

**Rejected.** A second pin under its own key for every fork: it would not cover existing forks, and every collection lists all links.
A replacement pin: it covers the packs that are live when it is placed, which need not be the inherited ones.

**Tests.** `internal/maintenance/repair/lost_pin_test.go`.

**Cost.** One listing of `links/` per repair, and per collection of a repaired log. A forced repair reads the state of every name in the bucket, 64 at a time.
An instance of 0.4.0 ignores the unchecked link, so it may collect the source during that search.
