# A push failed with an internal error while a pruning was under way

**Found by** the simulation, in 1 of about 25,000 seeds. The push failed with `copy objects from condemned packs: object not found`, although the object was live.

**Cause.** Validation reads through two snapshots of one cached state. The first found a pack deleted, moved to a fresh state, and saw there that a condemned pack held a parent.
The second, which copies such objects, was still on the old state, which lacked the parent.

**Fix.** An absent object, like a rejection, repeats the validation on a fresh state.

**A wrong guess.** That a live pack was not closed. The model showed that the object had been pruned, and pushed again.

**Test.** `TestPushCopiesACondemnedObjectThatItsCachedStateLacks`.

**Cost.** None, except for a push that failed.
