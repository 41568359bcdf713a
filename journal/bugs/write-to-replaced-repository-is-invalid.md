# A write got 400 because its repository had been replaced

- **Found by:** an independent model test that recorded clients while repositories were deleted and created.
- **Symptom:** A valid API commit got 400 `missing necessary objects`, which blames the request, and is not recorded for its copies.
- **Cause:** Validation ran on the next repository of the name, which lacked the parent, before the log could check the precondition.
- **Fix:** A push that is invalid on a state with a deletion after its observed slot gets the verdict of that precondition, 404.
- **Second fix:** A thin push fails earlier, when it is indexed, and still got `missing necessary objects: delta base`. It now gets the same verdict.
- **Test:** `TestPushThatBuildsOnAReplacedRepositoryIsNotInvalid`, `TestThinPushToADeletedRepositoryIsNotInvalid`.
- **Cost:** None.
