# Unfinished Git LFS batches exceeded the memory limit

- **Found by:** the stress tester (a model).
- **Symptom:** 1,700 clients that stalled inside a body of 1 MiB took 1.8 GiB.
- **Cause:** `batch` and `verify` decoded from the socket, in a buffer that nothing was charged for.
- **Fix:** Both spool the body first, and reserve memory to decode one above 16 KiB.
- **Test:** `TestLargeBodyIsReceivedAndThenWaitsForItsMemory`.
