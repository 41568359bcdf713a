# A rename dropped the former values of the default branch

- **Found by:** an independent model test of fetches.
- **Symptom:** After a rename, a one-file push from an earlier clone of depth 1 sent the whole tree.
- **Cause:** The `create` of the new name started with an empty `HeadHistory`.
- **Fix:** That operation stores the values, and a push advertisement reads them from its slot. They stay out of the state, since 0.4.0 ignores the field and would write checkpoints that differ from the replay. They are listed only if their last one is the oldest value that the state knows, which proves their ancestry also after a repair. Reading the log of the former name was considered, but may need a replay from its first slot. A fork still starts without them: its default branch has had no other value.
- **Cost:** Up to 20 KB in that slot, and one GET for the first push to a renamed repository on each instance, until it has 1,024 values of its own. A rename that 0.4.0 made or committed has none.
- **Test:** `TestFormerHeadsSurviveRenamesUntilARewind`, `TestInheritedHeadsMustContinueIntoTheOwnOnes`.
