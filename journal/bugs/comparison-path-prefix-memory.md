# A comparison below a long path did not reserve that path

- **Found by** an independent model test of hangs and memory.
- **Symptom.** One page of changes with `renames=true` or a wildcard, below a directory of 3,764 bytes with 250,000 files, took 1.1 GiB.
- **Cause.** The reservation counted relative paths, and the directory was then prepended to each.
- **Fix.** One function reserves and prepends the directory, for whole lists and for pages. A list that cannot fit is [read in pages](many-changes-memory.md).
- **Test.** `TestComparisonIsRefusedOnlyIfItsRenameCandidatesExceedTheMemoryLimit`.
- **Cost.** A comparison below a long path reserves more memory, and so may wait or be read in pages.
