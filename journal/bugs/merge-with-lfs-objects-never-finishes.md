# A merge with many or large Git LFS objects never finished

- **Found by:** the second clients tester (a model).
- **Symptom:** With 4,000 small objects, HAProxy ended every attempt after 90 s. With four objects of a quarter of `--spool-size`, every attempt got 503.
- **Cause:** A call copied four objects at a time, whatever their sizes, and registered them only after the last.
- **Fix:** It copies 16 at a time, and registers each batch of at most 256 objects. The batches of a call together fit a third of the
  repository's share of the spool, or hold one object. A batch that has begun finishes after the client has gone, so each attempt makes progress.
- **Test:** `TestRepeatedMergeContinuesItsCopyOfLargeObjects`, `TestCopiesOfOneMergeFitTheSpool`.
- **Cost:** One log operation per batch. An abandoned call works on for one batch, at most 15 minutes.
