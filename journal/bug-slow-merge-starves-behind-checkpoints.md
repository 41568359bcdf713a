# A slow merge starves beside instances that load checkpoints (open)

- **Found by:** a tester of changes (a model).
- **Symptom:** A call whose attempts take about 15 s or more does not finish while otherwise idle instances push to its branch and other branches are busy. Nothing is applied wrongly.
- **Cause:** A push [yields](bug-merge-slower-than-a-minute-starves.md) after its instance has applied three slots with the merge's losses. An instance that catches up by a checkpoint skips them.
- **Tried:** Every push lists the merge queue of its refs, and waits while a renewed key exists. The merge finished, but the listing adds a round trip to every push, which fails
  `TestPushAfterAdvertisementTakesTwoRoundTrips` and two similar tests. Any call older than 45 s also blocked its branch before it had lost once. The change was not kept.
- **Not tried:** Storing the losses in checkpoints, which changes the storage format.
- **Test:** `TestSlowRequestIsMergedBesideInstancesThatLoadCheckpoints`, an expected failure. Without the pushes to other branches, its merge finishes.
