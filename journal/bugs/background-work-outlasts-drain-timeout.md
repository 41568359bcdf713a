# Background work kept the process past the drain timeout

- **Found by** a developer (a model), from the code.
- **Symptom.** During a repack of commits with 20,000 parents, SIGTERM took 2.5 and 3.1 s with `--drain-timeout 2s`.
- **Cause.** The process waited for canceled sweeps and merges without a timeout. Parts of a repack, the abort of a multipart upload and a throttled request ignore the cancellation.
- **Fix.** The wait ends with the drain timeout, or 0.5 s after a drain that used all of it. That work tolerates a crash. The same runs take 2.0 s.
- **Test.** `TestCleanupEndsWithTheDrainTimeout` covers the limit. Its use in `serve` was checked only by those runs.
- **Cost.** None.
