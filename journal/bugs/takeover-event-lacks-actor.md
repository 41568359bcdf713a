# A merge that a waiting push finished had an event without an actor

- **Found by:** an independent model test of the fixes to merges. No release has it.
- **Symptom:** After a push had finished a slow merge whose source was deleted meanwhile, the feed had a push with `"actor": ""`.
- **Cause:** A batch that merges nothing takes the actor of the call that commits it, and a takeover has no call.
- **Fix:** A takeover acts in the name of the request that holds the reservation, as that request's own call does.
- **Test:** `TestTakeoverThatMergesNothingNamesTheActorOfItsHolder`.
- **Cost:** None.
