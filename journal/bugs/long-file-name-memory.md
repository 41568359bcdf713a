# One search of a file with a very long name exceeded the memory limit

- **Found by** an independent model test of hangs and memory.
- **Symptom.** A `grep` of a repository of 1 KB, whose only file had a name of 1 MiB, took over 1.5 GiB.
- **Cause.** The paged comparison of trees applied the limit of 4,096 bytes to the paths of directories only. The response repeated the path for each match, in one buffer.
- **Fix.** The limit applies to files too, as it did in archives and with `renames=true`. Large pages are [streamed](blame-response-memory.md).
- **Cost.** `grep`, `changes`, `diff` and a recursive `tree` answer 413 when they reach such a file. Git cannot check it out on Linux.
- **Test.** `TestEveryListOfFilesLimitsThePathLength`.
