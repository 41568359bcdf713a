# A rebase of an old branch compared the trees of 10,000 commits

- **Found by:** an independent model test of [the search for equal patches](rebase-reapplies-squashed-commit.md), which caused it. No release had it.
- **Symptom:** A rebase of one new file onto 10,000 commits in a directory of 9,000 entries took 53 s, and writes to the branch waited for 22 s. Git took 6 s.
- **Cause:** The paths of every commit of the target were hashed in full, although only those of the source can match.
- **Fix:** The source is hashed first. From 128 commits on, the changed-path indexes exclude each commit that lacks one changed file of every commit of the source.
  The comparison of any other commit ends at the first path that no source changes, and hashes no entry of a tree's common prefix and suffix.
- **Wrong guess:** That the early end suffices. The case then took 0.7 s, but 43 s on a loaded machine if the new file was in the large directory.
- **Test:** `TestRebaseComparesNoTreesOfCommitsThatChangeOtherPaths`.
- **Cost:** Two round trips for a source that is 128 or more commits behind. Commits that no compaction has indexed yet are still compared, down to the source's directories.
