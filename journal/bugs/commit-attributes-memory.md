# API commits did not reserve the memory of .gitattributes

- **Found by** an independent model test of hangs and memory.
- **Symptom.** Eight commits of one byte took over 1.5 GiB under a limit of 256 MiB, in a tree with 4 MiB of short rules.
- **Cause.** Parsed rules took about 100 bytes per line, and the commit builder charged nothing for them. Pushes and merges charged too little.
- **Fix.** Rules stay text, with 16 bytes per line, and assignments are parsed when a pattern matches. All three users charge one constant per byte.
  A commit that exceeds its reservation starts again with a larger one, as it does for directories.
- **Wrong guess.** 16 bytes per byte. A file of nothing but macros needs more, so it is 20.
- **Cost.** A commit under more than about 50 KiB of rules hashes its files again.
- **Test.** `TestCommitReservesTheMemoryOfAttributes`, `TestMemoryPerByteCoversTheDensestFiles`.
