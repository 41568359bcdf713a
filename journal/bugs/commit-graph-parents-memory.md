# Tens of millions of parents took a repack past the memory limit

- **Found by** a developer (a model), from the code, and then measured.
- **Symptom.** At a limit of 256 MiB, compacting 25 million crafted parents (20,000 per commit, 5,000 distinct) took 325 MiB. Pushing and compacting 50 million equal ones took 330 MiB.
- **Cause.** A job reserves memory by objects and stored bytes, but its commit graph held every parent, and parents compress to almost nothing.
- **Fix.** A graph records at most 262,144 parents of commits that have more than 8. The other such commits get no record. Readers, those of both releases too, then parse the commit.
  The same runs peak at 180 and 246 MiB, a clone included.
- **Rejected.** Reserving memory for each parent: the job would be refused, and with it a purge.
- **Test.** `TestGraphRecordsABoundedNumberOfParents`.
- **Cost.** None below that bound. Above it, the descendants of such a commit have no generation and no bitmap, and a clone parses each such commit: 4 s in place of under 1 s for 5 million parents.
