# A list of all changes ran with less memory than it needed

- **Found by** an independent model test of hangs and memory.
- **Symptom.** One page of `changes?renames=true` over 980,000 paths took 500 MiB under a limit of 256 MiB.
- **Cause.** The estimate was reduced to the most that a request may reserve, but the count of paths was not.
- **Fix.** The walk stops at the count that this memory covers, and a longer list is refused with both sizes. Wildcards and blame no longer need such a list:
  the former [read pages](wildcard-diff-quadratic.md), and the latter lists only deletions.
- **What failed.** Refusing archives by the same rule. Release 0.4.0 serves one of 900,000 files just within 256 MiB. Such an archive is now counted, and then written, page by page.
- **Cost.** Renames take about 1,000 paths per MiB of `--memory-limit`. The 1,000,000 of the manual need 1 GiB.
- **Test.** `TestListOfAllChangesIsRefusedOnlyAboveTheMemoryLimit`, `TestBlameListsNoOtherAddedFiles`, `TestArchiveAboveTheMemoryLimitIsListedInPages`.
