# A shared push was attributed only to the call that built it

- **Found by:** an independent model check of a record of requests under faults.
- **Symptom:** `events?actor=` omitted 7 of 8 concurrent merges, and `updated_by` could name a subject that had merged nothing.
- **Cause:** The push had the actor of its builder, and the filter read only that.
- **Fix:** The push has the actor of its last merge, and the filter also matches the actors in `merges`.
- **Test:** `TestSharedPushIsAttributedToTheActorsOfItsMerges`.
- **Cost:** None.
