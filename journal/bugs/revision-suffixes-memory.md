# A long revision in a body exceeded the memory limit

- **Found by** an independent model test of hangs and memory.
- **Symptom.** A parent `main~~~...` with 16 million suffixes took 600 MiB and 25 s before its 404.
- **Cause.** Only the size of the body limited a revision, and each suffix took a match and a step.
- **Fix.** A revision has at most 64 KiB and 1,000 suffixes, which is checked before it is parsed.
- **Test.** `TestLongFieldsOfACommitNeedNoMoreMemoryThanLetters`.
- **Cost.** A longer revision gets 400.
