# A filtered event feed omitted the reset of a repair

**Found by** an independent model test of clients.

**Symptom.** A consumer of `events` or `events/stream` with `ref` or `actor` never got the `reset` of a repair, and its position passed that event. It kept a value of `main` that `repair --force` had dropped. Release 0.4.0 does the same.

**Cause.** The filter dropped every event without a matching update or actor. A reset has no updates, and its actor is the operator.

**Fix.** Every filter selects a reset, since that may have changed any earlier event. Webhooks have no filter. `packlog log --ref` prints the repaired history, keeps no position, and is unchanged.

**Test.** `TestEveryFilterSelectsAReset`.

**Cost.** A filtered consumer can get an event that has no `updates`, or another actor.
