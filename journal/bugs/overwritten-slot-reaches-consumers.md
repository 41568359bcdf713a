# Webhooks and the feed reported a slot that was then overwritten (partly open)

**Found by** an independent model test of the core, with read errors injected into a real MinIO.

**Symptom.** Two pushes raced for a slot, and MinIO stored both in turn. The first was rightly not acknowledged, but a webhook and a stream reported it as accepted. The stream never got the second.

**Cause.** Verdicts, later slots and checkpoints waited for the slot's read-back. Events did not.

**Fix.** A webhook and a page of the feed wait until their last slot has been read back or has a successor. They share that read with the verdicts.
So does a Git LFS upload, batch or verification, which an existing registration would otherwise confirm.

**Test.** `TestOverwrittenSlotReachesNoConsumer` and `TestRegistrationInASlotThatIsThenOverwrittenConfirmsNoUpload`.

**Cost.** With the profiles that may overwrite, an event, or an upload to a busy repository, is 3 round trips and 100 ms later, and an instance with consumers reads the newest slot once more. Nothing on other stores.

**Still open.** A fetch or API read in that time can show the refs of the first write. It corrects itself with the next read, unlike a feed. `TestReadOfRefsShowsNoSlotThatIsThenOverwritten` is expected to fail.
