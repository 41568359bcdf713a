# An archive had no directories and no commit ID

- **Found by:** a model comparison with `git archive`.
- **Symptom:** Extractors that create directories only from their entries failed, and so did `git get-tar-commit-id`.
- **Cause:** Only files, links and submodules were written. The comparison with git ignored every other entry.
- **Fix:** The archive starts with the global header that git writes, and each directory precedes its first entry. Unlike git, it also has the ancestors of a nested prefix.
- **Cost:** 512 bytes for each directory, before compression.
- **Test:** `TestArchiveHasTheDirectoriesAndTheCommitIDThatGitWrites`.
