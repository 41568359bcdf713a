# A commit with 4,000 parents took a repack past the memory limit

- **Found by** the stress tester (a model).
- **Symptom.** After an accepted push of 834 KiB, an instance with a limit of 1 GiB passed 2 GiB, with no request in flight.
- **Cause.** A change list was computed with the trees of all parents in memory at once.
- **Fix.** The comparison reads one parent's tree at a time, and only the first 16 parents. A change list may hold more objects than necessary, so
  stored lists and older readers stay valid. `addGenerations` no longer scans a commit's parents once for each reference to it.
- **Rejected.** Reading one tree at a time alone: each changed subdirectory would still keep one ID for each parent.
- **Test.** `TestMemoryOfChangeListDoesNotGrowWithParentCount`.
- **Cost.** A longer change list for a merge of more than 16 parents.
