# Indexing a pushed pack

## Problem

Every push is inflated, hashed and validated before it is uploaded. Two sizes matter: a first push of
400,000 objects, which must take no longer than `git index-pack` and stay under 1 GiB, and a push of 10
objects on a process that has never indexed anything, where set-up cost is most of the work.

## Design

1. **Scan**, sequential. Only inflating an entry reveals where the next one starts. The scan spools the
   bytes, links deltas to bases, and checks every limit that the declared sizes allow, so a delta bomb is
   refused before a delta is applied. It keeps payloads up to half of the memory limit, so a small push is
   inflated once, and hashes blobs over 4 MiB as a stream.
2. **Resolve**, parallel. A worker takes one whole object and its deltas, depth first, with the largest
   subtree last: it then holds at most log2(n) bases. Over the memory limit, one worker continues and the
   others wait. An evicted base is rebuilt, and that counts against the inflated-size limit.
3. **Complete.** All missing bases are requested in one batch, so they cost one round of store reads.
4. **Remove duplicates**, only if there are any. The copy with the shortest chain is kept, which cannot form a
   cycle. Readers can therefore assume that a pack has each object once.

The roofline is the scan plus the hashing divided by the cores. On git.git, with the first version of our own
inflate, the scan took 3.9 s of 6.1 s, and SHA-1 with collision detection took 8.5 of 18.9 CPU-seconds.

## Large packs

`BenchmarkIndexFile` validates every commit, tree and tag; `git index-pack --threads=8` (2.56) ran without
`--strict`. Both were pinned to the same 8 of 32 shared AMD EPYC cores. The rows of this table are single
runs at a load average of about 4. Times are wall / user CPU.

| Version | prometheus: 138,265 objects, 164 MB | git.git: 419,403 objects, 318 MB |
|---|---:|---:|
| `git index-pack` | 11.8 s / 17.1 s | 9.7 s / 33.3 s |
| klauspost/compress, every tree entry validated | 5.0 s / 9.5 s | 10.8 s / 31.2 s |
| only the entries that differ from the delta base | 4.7 s / 9.1 s | 9.6 s / 22.7 s |
| own inflate | 3.1 s / 6.7 s | 6.2 s / 17.6 s |

The final code, alternating with git at a load average of 75 to 140:

| | prometheus | git.git |
|---|---:|---:|
| `git index-pack` | 12.6, 14.8 s; 440 MiB | 12.1, 15.7 s; 99 MiB |
| packlog | 3.1, 3.4, 3.5 s; 430 MiB | 6.0, 6.0, 6.8 s; 317 MiB |

So it takes about a quarter of git's time on prometheus, and 0.45 (loaded) to 0.64 (quiet) on git.git. The
later gains of the inflate loop, below, are not visible here under that load.

| Shape | Pack | Time | Peak memory |
|---|---:|---:|---:|
| 400,000 tiny blobs | 13 MB | 0.37 s | 84 MiB |
| 4,000,000 tiny blobs | 135 MB | 2.8 s | 642 MiB |
| one blob of 1,000 MiB | 379 MB | 4.5 s | 22 MiB |
| a blob of 400 MiB and a delta against it | 152 MB | 4.2 s | 566 MiB |

A delta base is always held whole, so memory follows the largest one, whatever the memory limit.

## Why an own inflate

The 57,310 streams of prometheus's first 3,000 mainline commits (213 MB inflated), one core, one run under load:

| Decoder | MB/s |
|---|---:|
| compress/zlib | 133 |
| klauspost/compress | 177 |
| internal/git/inflate, first version | 298 |

The libraries decode into a window and copy out of it, and read their input a byte at a time. A pack entry
declares its size, so the output can be the window. Two later changes, as medians of 5 alternating runs in each of two series:

| Change | Series 1, MB/s | Series 2, MB/s |
|---|---:|---:|
| first version | 352 | 326 |
| Adler-32 on 16 bytes at a time (alone: 4,500 against 2,100 MB/s) | 346 | 388 |
| rare symbols out of the loop; next code looked up before the next load | 376 | 397 |
| two literals in each iteration (dropped) | 366 | 381 |

The noise is as large as either step. A third series gave 350 for the first version and 459 for the final one.

The risk is a stream that this decoder accepts and zlib refuses, because stored entries are copied into
clones. The decoder follows zlib's rules for incomplete codes, and the fuzz target requires the same verdict and
bytes as compress/zlib. Compression stays with klauspost/compress.

## Small pushes

`BenchmarkIndexSmallPush`: 10 objects of 2 KiB. "Cold" empties the pools before each push. The table was measured unpinned, under load.

| Thin push | Warm | Cold | Allocated when cold |
|---|---:|---:|---:|
| bases compressed | 558 µs | 1,626 µs | 1,184 KB |
| bases appended uncompressed, up to 128 KiB | 219 µs | 326 µs | 143 KB |

Those bases duplicate objects of older packs, so their size matters only until the next repack, which drops or
compresses them. The final code, pinned to one core, takes 114 µs for that push and 132 µs (35 allocations) for 10
whole objects; cold, 116 and 145 µs. That misses the aim of tens of microseconds: inflating and hashing 20 KB is most of it.

Below 128 bytes `Deflate` writes a stored block. On the sample above, the compressor's output for such
payloads was larger than storing them (1.58 against 1.54 MB; zlib: 1.43 MB).

## Collision detection

SHA-1 with detection took 8.2 CPU-seconds on git.git, and plain SHA-1 5.9 including three passes over the pack for its
checksum. Pushes always use detection. `SkipCollisionDetection` is for the verification of a repack, whose
objects have passed it.

## What failed, and wrong guesses

- **Skipping the output in the scan** (no copies and no checksum for entries that are inflated again later):
  2.97 against 2.98 s and 6.01 against 5.97 s. The loop probably waits for Huffman lookups, not copies, and 70% of
  git.git's scan is deltas. Removed.
- Searching for a delta's base from the end of the table gained little: 6.21 to 5.97 s on git.git, nothing on prometheus.
- We expected the library to be enough to beat git. On git.git it was slower than git, because validating every
  entry of large trees cost 8.5 CPU-seconds and the scan was sequential.
- Not built: resolving while the scan runs. It would save at most the 2.2 s that follow the scan on git.git,
  and needs tables that grow under the workers.
- Entry CRCs were dropped: stored packs have block checksums.

## Validation

Trees are refused for what git's fsck calls dangerous: `.git` in its HFS+ and NTFS spellings, `.`, `..`, a slash,
a `.gitmodules` that is no regular file, duplicate names and the all-zero ID. A test compares the verdict on
about 200 names with `git fsck --strict`. Unsorted trees, zero-padded modes, malformed signatures and tags without
a tagger occur in real histories and are accepted. The content of `.gitmodules` and `.gitattributes` is not inspected.

A tree that is a delta is checked only where it differs from its base, which was checked before. If it adds no
name, its names are a subset of the base's and so unique; otherwise all names are compared.

## Fuzzing

Each target ran for 11 minutes on one core, without a finding.

| Target | Property | Executions |
|---|---|---:|
| `inflate.FuzzDecode` | same verdict and bytes as compress/zlib | 1,405,163 |
| `pack.FuzzIndex` | an accepted pack can be rebuilt from its entries | 3,168,602 |
| `pack.FuzzDelta` | created deltas apply; others fail cleanly | 3,026,048 |
| `object.FuzzObject` | valid objects parse; skipping unchanged entries changes no verdict | 4,337,660 |

The first two also ran for 11 minutes before the inflate loop was rewritten (1,597,411 and 3,586,064 executions).
