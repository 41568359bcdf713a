# A path of slashes exceeded the memory limit

- **Found by** an independent model test of hangs and memory.
- **Symptom.** One API commit whose path had 18 million slashes took 340 MiB.
- **Cause.** A path was split into 16 bytes per slash before any limit applied, and a body reserves 6 bytes per byte.
- **Fix.** A path is cleaned in one pass, and stays a string. A limit before the split would not have covered thousands of valid paths like `a/a/a/...`.
- **Test.** `TestLongFieldsOfACommitNeedNoMoreMemoryThanLetters`.
- **Cost.** None.
