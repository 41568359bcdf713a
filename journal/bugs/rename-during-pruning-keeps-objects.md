# A rename dropped a pruning in progress

**Found by** the collect tester (a model).

**Symptom.** After a rename between `condemn` and `retire`, an overwritten commit was served for ever.

**Cause.** The `condemn` had already marked the discards as pruned, and the new name inherits its packs as not condemned.

**Fix.** The creation also sets `HasDiscards` if the source has condemned packs.

**Test.** `TestRenameBetweenCondemnAndRetireKeepsThePruningDue`.

**Cost.** None.
