# Webhooks and the feed reported a slot that was then overwritten

**Found by** an independent model test of the core, with read errors injected into a real MinIO.

**Symptom.** Two pushes raced for a slot, and MinIO stored both in turn. The first was rightly not acknowledged, but a webhook and a stream reported it as accepted. The stream never got the second.

**Cause.** Verdicts, later slots and checkpoints waited for the slot's read-back. Events did not.

**Fix.** A webhook and a page of the feed wait until their last slot has been read back or has a successor. They share that read with the verdicts.
So does a Git LFS upload, batch or verification, which an existing registration would otherwise confirm.
Ref listings and API reads wait too. I first left them out, because the next read corrects them. But a retried push that sees its own overwritten update reports "Everything up-to-date".
The description of a repository, the repository list and the API's 404 were left out at first. They showed the slot, the counts and the deletion of a write that was then overwritten, and now wait too.

**Test.** `TestDescriptionShowsNoSlotThatIsThenOverwritten`, `TestReadShowsNoDeletionThatIsThenOverwritten`, `TestSweepPostsNoSlotBeforeItsReadBack`, `TestOverwrittenSlotReachesNoConsumer`, `TestReadOfRefsShowsNoSlotThatIsThenOverwritten` and `TestRegistrationInASlotThatIsThenOverwrittenConfirmsNoUpload`.

**Cost.** With the profiles that may overwrite, an event, and any read or upload of a busy repository, is up to 3 round trips and 100 ms later, and an instance with readers reads the newest slot once more. A list of 100 uncached repositories takes 0.8 s instead of 0.5 s at a store latency of 50 ms (3 runs), and one GET more for each. Nothing on other stores.
