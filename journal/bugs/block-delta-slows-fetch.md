# Every fetch of a replaced large file searched for a delta in vain

- **Found by** the seventh tester of changes (a model).
- **Symptom.** After a file of 100 MiB was replaced by unrelated content, each fetch took seconds of CPU time.
- **Cause.** [The streaming delta](fetch-resends-large-file.md) looked up every position of half the file, for each response.
- **Fix.** The search skips ahead in proportion to the bytes since its last match, and the instance caches a failure.
- **Test.** `TestUnrelatedLargeVersionsAreComparedOnce`.
- **Cost.** A long insertion takes up to a sixteenth more bytes.
