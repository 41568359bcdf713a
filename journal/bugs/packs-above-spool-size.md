# Instances neither repack nor offer a pack that exceeds the spool

- **Found by** the reviewer of the manual (a model), as the cost of [keeping repacks within `--spool-size`](repack-exceeds-spool-size.md).
- **Symptom.** Above a third of `--spool-size`, a repository stays in several packs, and an imported pack needs `packlog gc`. Above two thirds, clones get no signed URL. All requests still succeed.
- **Cause.** A repack keeps its inputs and its output on disk, and a clone pack its output: the key depends on the content, and `Put` reads any part again for a retry.
- **Tried for repacks.** Reading the inputs from the store, with no limit on a job. The spool still held 70 of 16 MiB, because the output is indexed, verified and hashed before its upload.
- **Tried for clone packs.** Generating each 8 MiB of the upload again from the plan. It stored a usable pack of 192 MiB with a spool of 64 MiB, but read over 2.5 GB from the store, which grows with the square of the size.
  A repack between two passes would also change the bytes, and git does not fall back from a damaged pack.
- **Fix for clone packs.** A first pass records a checksum per 64 KiB. A second one feeds the upload through a ring buffer on disk, and each block is checked when it is read.
  A changed block, or a third retry from before the buffer, ends the write, and clones are served as before. With a spool of 64 MiB, git cloned 200 MiB from such a pack and `git fsck` passed.
- **Cost.** Such a pack is generated twice, and holds half of its share of the spool, at most 4 GiB, meanwhile.
- **Test.** `TestPackLargerThanTheSpoolIsOffered`, `TestRegeneratedPackDetectsAChangedPassAndADamagedWindow`. A subtest of `TestSweepsLeavePackThatExceedsTheSpoolToTheCommand` is expected to fail.

**Since 0.4.0** a repack works in [segments](../segments.md) that fit the spool: `TestSweepsOptimizePackThatExceedsTheSpool`.
