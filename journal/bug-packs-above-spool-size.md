# Instances neither repack nor offer a pack that exceeds the spool (open)

- **Found by** the reviewer of the manual (a model), as the cost of [keeping repacks within `--spool-size`](bug-repack-exceeds-spool-size.md).
- **Symptom.** Above a third of `--spool-size`, a repository stays in several packs, and an imported pack needs `packlog gc`. Above two thirds, clones get no signed URL. All requests still succeed.
- **Cause.** A repack keeps its inputs and its output on disk, and a clone pack its output: the key depends on the content, and `Put` reads any part again for a retry.
- **Tried for repacks.** Reading the inputs from the store, with no limit on a job. The spool still held 70 of 16 MiB, because the output is indexed, verified and hashed before its upload.
- **Tried for clone packs.** Generating each 8 MiB of the upload again from the plan. It stored a usable pack of 192 MiB with a spool of 64 MiB, but read over 2.5 GB from the store, which grows with the square of the size.
  A repack between two passes would also change the bytes, and git does not fall back from a damaged pack. Larger windows on disk, each with a checksum, were not tried.
- **Test.** Subtests of `TestSweepsLeavePackThatExceedsTheSpoolToTheCommand` and `TestPackLargerThanTheSpoolIsNotWritten` are expected to fail.
