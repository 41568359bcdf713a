# Slow downloads of raw files exceeded the memory limit

- **Found by:** the stress tester (a model).
- **Symptom:** 400 slow downloads of 6 MiB took an instance with a limit of 1 GiB to 1.6 GiB.
- **Cause:** The handler released its reservation once the file was spooled, but a deferred `Close` kept the stream and its pack blocks
  reachable.
- **Fix:** The stream is opened and closed inside the function that writes the body.
- **Test:** `TestRawFileIsNotInMemoryWhileItsClientStalls`.
- **Wrong guess:** The first version of the test passed without the fix, because the memory store shares its bytes with readers.
