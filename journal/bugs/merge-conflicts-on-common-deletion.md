# A merge conflicted on a file that both sides deleted

- **Found by:** an API tester (a model).
- **Symptom:** A branch deletes `.flake8` and is squashed. The branch stacked on it adds an unrelated file, and gets a conflict on `.flake8`. Git merges it.
- **Cause:** Any file that one side alone added counted as a possible rename of every common deletion. Likewise, any addition counted as a possible rename of a removed directory.
- **Fix:** [Git's pairing](stacked-merge-conflicts-on-common-base-name.md) is repeated with the additions of each side, in git's order.
  If a side adds a file to a directory that the other removed, the merge conflicts only if a file of a removed directory, or a common deletion, equals or resembles an addition.
- **Test:** `TestDeletionConflictsOnlyWithASimilarAddition`, `TestMergesWithOwnAdditionsAgreeWithGit`. In 30,000 merges from that generator and a second one,
  no clean result differed from git 2.39 or 2.56. Additional conflicts needed an addition to a removed directory, or a path that conflicts by itself. In the test they fell from 58% of the clean merges to 6%.
- **Cost:** Such merges, which used to conflict at once, look up the sizes of the added files, and read those within a factor of two of a common deletion.
