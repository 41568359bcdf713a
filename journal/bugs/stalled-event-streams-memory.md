# Stalled event streams exceeded the memory limit

- **Found by** a developer (a model), in the metrics that another bug's script printed.
- **Symptom.** 60 streams whose clients did not read an event of 10,000 refs took an instance with a limit of 256 MiB to 297 MiB, and held 87 MiB of its working memory.
- **Cause.** During the write, only the message was charged, but the decoded page stayed in memory too.
- **Fix.** The page is dropped before the write, and a large message goes through the spool while memory is contended, as other responses do. The same streams now take 173 MiB.
- **Test.** `TestStalledStreamHoldsNoContendedMemory`.
