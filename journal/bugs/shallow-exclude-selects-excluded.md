# `--shallow-exclude` selected commits that the ref reaches

- **Found by** the fetch tester (a model).
- **Symptom.** A clone got 11 commits where C git gives 1, and the answer changed after a repack.
- **Cause.** The boundary came from the range walk of an incremental fetch, which may return too much. It stopped by commit times, or at a commit with a generation number although its candidates had none.
- **Fix.** For a boundary, the walk stops early only if every candidate has a generation number. Otherwise it covers the excluded history, from bitmaps where they exist.
- **Test.** `TestShallowExcludeIgnoresCommitTimes`, and `TestShallowExcludeDoesNotDependOnPacks` on random overlapping packs.
- **Cost.** On a repository that was never repacked, such a request reads all commits of the excluded ref.
