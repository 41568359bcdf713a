# A delayed merge undid the rollback of a part of its source

- **Found by** a tester of changes (a model), as a regression of [the narrower refusals](stall-check-refuses-valid-writes.md). 0.2.0 has it too.
- **Symptom.** A merge waited at a paused instance. Its source was cherry-picked or squashed, the source gained a commit or a hotfix removed one of its files, and the branch was rolled back. The merge brought the files back.
- **Cause.** The trial merge into the discarded tip was clean and changed something, which was taken to mean that the tip lacked the source.
- **Fix.** A delayed merge is also refused if a source changes a path that a discarded first-parent commit changed, or if either side has over 10,000 changed paths.
  Comparing only the discarded tip with the branch would miss a source that was reverted before the rollback.
- **Test.** Four more cases of `TestDelayedMergeFailsOnlyIfARewindRemovedItsSource`.
- **Cost.** Only for a delayed merge after a rewind: a tree diff per discarded commit and per source. It is also refused if an unrelated change of the same file was rolled back.
