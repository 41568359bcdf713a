# Clones were larger than git's after many API commits

- **Found by:** a comparison with `git http-backend` (by a model).
- **Symptom:** After 150 one-line edits of three files through the API, a clone had 344,106 bytes, 1.9 times those from a repacked git repository, until the next repack.
- **Cause:** An API commit stored each file and directory whole. A clone sends the stored entries, and only a repack computed deltas.
- **Fix:** The commit's pack is thin, like that of a push: each new file or directory of at least 512 bytes is a delta against the one that it replaces, within 2 MiB of input for the commit.
  That clone now has 152,781 bytes, and git's 156,293. An object stays whole if its base is unreadable, or exceeds `--max-delta-base-size`.
- **Limits:** A file above 1 MiB stays whole until a repack, as do the files and directories that a merge creates.
- **Test:** `TestCloneAfterManyAPICommitsIsNearTheSizeOfGit`, `TestCommitReplacesAFileAboveTheLimitOfADeltaBase`.
- **Cost:** The commit reads the replaced files, which is up to two more round trips if they are not cached, and its upload holds them beside the deltas. With about 9,800 files and a store latency of 200 ms
  a commit took 1.0-1.2 s on a cold instance and 0.8 s on a warm one, before and after (4 runs each).
