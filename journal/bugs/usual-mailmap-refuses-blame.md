# A `.mailmap` of 3 MB made every blame fail at the smallest memory limit

- **Found by** a tester of clients (a model), as a lead, and then reproduced.
- **Symptom.** At 256 MiB, a blame beside a `.mailmap` of 3.7 MB got 413: "needs about 172 MiB".
- **Cause.** The file was charged 48 bytes per byte, which only lines of a few bytes need.
- **Fix.** It is charged 5 bytes per byte, and 400 per line that can hold an entry. The blame now succeeds, with a peak of 59 MiB.
- **Test.** `TestUsualFileOf3MBFitsTheSmallestMemoryLimit`, `TestEstimateMemoryCoversAllAllocationsOfParse`. `TestBlameIsChargedForALargeMailmapByItsLines` sends the blame, and fails both with the former charge and with none.
- **Cost.** Two more passes over the file.
- **A related lead was not confirmed.** A tree of 12 MB in the target fails no rebase whose source leaves that directory alone. If the source changes the directory, and a commit of the target since their merge base has it at that size,
  the rebase needs more than half of 256 MiB, and is refused with both sizes, as documented.
