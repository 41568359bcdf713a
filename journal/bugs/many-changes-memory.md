# A list of all changes ran with less memory than it needed

- **Found by** an independent model test of hangs and memory.
- **Symptom.** One page of `changes?renames=true` over 980,000 paths took 500 MiB under a limit of 256 MiB.
- **Cause.** The estimate was reduced to the most that a request may reserve, but the count of paths was not.
- **Fix.** The walk stops at the count that this memory covers. Beyond it, no whole list is made. An archive is counted, and then written, page by page.
  Renames are paired among the deleted and added files alone, at about 290 bytes each, and only if there are both. Wildcards [read pages](wildcard-diff-quadratic.md), and blame lists only deletions.
- **What failed.** Refusing every longer list. Release 0.4.0 serves an archive of 900,000 files, and renames among 440,000 paths, just within 256 MiB. A tester of changes (a model) showed the latter.
- **Cost.** Such a comparison reads its trees up to three times. Above about 1,800 deleted and added files per MiB of `--memory-limit` it is refused, with both sizes.
- **Test.** `TestComparisonIsRefusedOnlyIfItsRenameCandidatesExceedTheMemoryLimit`, `TestRenamesAboveTheMemoryLimitEqualThoseOfAWholeList`, `TestArchiveAboveTheMemoryLimitIsListedInPages`, `TestBlameFollowsARenameAmongDeletionsAboveTheMemoryOfAList`.
