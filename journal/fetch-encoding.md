# Fetches that need new deltas

## Problem

A clone of the default branch copies stored entries. Any other fetch must compress some objects again, because their
stored delta base is neither sent nor at the client. The generated repository hides that cost, so two repositories that
nothing was tuned on were compared with `git http-backend` 2.39 on local disk (after `git gc`): curl (288,411 objects,
128 MiB) and Django (565,599 objects, 291 MiB), branches and tags, settled by `packlog gc`.

One v2 fetch request was replayed with `curl`, so the times exclude git's own client. The store took 30-80 ms per request
and the instance had `GOMAXPROCS=4`. Cold means an instance that has the refs and nothing else. Other work kept the
32 cores at a load of 40 to 200 throughout, so counts and CPU times are firmer than seconds.

Before the changes below, seconds and (CPU seconds), one run each:

| Django | git | packlog, cold | packlog, repeated |
|---|---:|---:|---:|
| full clone | 2.13 (4.9) | 1.71 (1.2) | 0.24 (0.22) |
| depth 1 | 1.58 (2.7) | 0.59 (0.11) | 0.09 (0.01) |
| blobless | 1.17 (1.6) | 0.80 (0.41) | 0.06 (0.05) |
| all blobs of the tip, as a blobless checkout asks | 1.40 (2.6) | 0.22 (0.13) | 0.05 (0.03) |
| `--unshallow` | 10.03 (13.3) | 4.46 (3.1) | 0.46 (0.44) |
| depth 1 of all 522 refs | 9.73 (19.1) | 9.05 (7.3) | 0.33 (0.34) |
| `--single-branch` | 1.84 (4.7) | **3.69** (2.6) | 0.53 (0.45) |
| depth 1 of an old tag | 0.75 (1.3) | **2.36** (1.3) | 0.10 (0.03) |
| `--deepen 100` | 0.43 (0.57) | **1.42** (0.61) | 0.02 (0.02) |
| 10 commits behind | 0.10 (0.09) | **1.10** (0.24) | 0.02 (0.01) |
| 1,000 commits behind | 0.19 (0.21) | **2.51** (1.4) | 0.03 (0.02) |

Over the 36 requests on both repositories packlog sent 0.05 to 1.11 times git's bytes. The gap is the cold fetch. A log of
every wait for the store showed two causes:

- The writer read a window of 4 MiB, waited one round trip for the delta chains, compressed on one core, and only then looked
  at the next window. That was 8 of the old tag's 23 round trips and 58% of its CPU samples.
- Finding the client's version of each path compared trees level by level: 8 of the 16 round trips of the small fetch.

The floor for the writer is one round trip plus its CPU time divided by the cores. For a whole cold fetch it is about six
round trips, each of which needs the previous one's bytes: lookup table, rows, commits, rows of the selection, trees, chains.

## Encoding in parallel

Groups of 1 MiB of objects are encoded by up to 8 goroutines ahead of the output, so their reads overlap too. A group computes
only while it holds one of `GOMAXPROCS` permits of the process. Without them, four admitted fetches per core would put 32 runnable
goroutines per core in front of a push ([clone-scheduling.md](clone-scheduling.md)). Cold, seconds, three alternating runs:

| Request | Before | After | Store requests, before / after |
|---|---|---|---|
| Django, old tag | 2.20, 2.27, 2.42 | 1.48, 1.45, 1.51 | 258 / 302 |
| Django, deepen | 1.79, 1.50, 1.54 | 1.19, 1.08, 1.09 | 207 / 219 |
| Django, 1,000 behind | 2.47, 2.35, 2.33 | 2.11, 1.57, 1.71 | 257 / 324 |
| Django, depth 1 of all refs | 8.97, 8.50, 10.47 | 5.16, 5.24, 5.25 | 513 / 509 |
| Django, single branch | 3.69, 3.88, 3.63 | 3.23, 3.42, 3.21 | 224 / 459 |
| curl, old tag | 1.61, 1.61, 1.77 | 1.39, 0.93, 1.04 | 218 / 236 |
| curl, deepen | 0.90, 0.96, 0.90 | 0.67, 0.67, 0.76 | 140 / 143 |
| curl, 1,000 behind | 1.69, 2.18, 1.56 | 1.16, 1.56, 1.13 | 148 / 171 |
| curl, depth 1 of all refs | 6.82, 6.01, 6.48 | 4.08, 3.92, 3.52 | 248 / 243 |
| curl, single branch | 1.11, 1.13, 1.04 | 1.03, 1.11, 1.02 | 102 / 118 |

CPU time and response bytes did not change. The price is requests: a group reads single blocks of ranges that the writer
would later have loaded whole, which doubles them for Django's single branch. In `TestEncodingOverlapsStoreReads` the writer
takes 3 round trips in place of 6.

A window is now limited by the blocks that it loads and not by its entries' lengths. That bounds the read-ahead of a sparse
selection at 16 MiB in place of 512 MiB, and made no difference beyond the noise to these requests (one run each).

## Loading the selected trees at once

The selection is known before trees are compared, so its trees load in one batch. The client's versions are mostly deltas
in the same blocks. Cold, seconds, six alternating runs (one failed to start):

| Request | Before | After |
|---|---|---|
| Django, 10 behind | 0.81, 0.77, 0.85, 0.88, 0.91 | 0.69, 0.70, 0.73, 0.71, 0.69, 0.72 |
| Django, 1,000 behind | 1.64, 1.64, 1.54, 1.61, 1.98 | 1.28, 1.30, 1.27, 1.58, 1.23, 1.44 |
| curl, 10 behind | 0.69, 0.70, 0.67, 0.61, 0.65, 0.64 | 0.55, 0.58, 0.54, 0.53, 0.55, 0.56 |
| curl, 1,000 behind | 1.65, 1.25, 1.31, 1.26, 1.23, 1.61 | 1.12, 1.12, 1.17, 1.21, 1.16, 1.38 |

Shallow fetches did not gain, since they have walked their trees by then. The small fetch still takes 11 round trips on
Django and 8 on curl; the difference is mostly Django's lookup table of 4.5 MB, which is too large for the first read.

## Keeping the encoded entries

A plan with a new delta was hashed on every write, because a compressor need not repeat its output. Once the default branch
has moved past the last repack, that includes depth-1 clones. The plan now keeps its encoded entries if they are at most 1 MiB and
an eighth of the pack. Server CPU per repeated depth-50 clone of curl, 200 requests per run: 10.2, 10.4, 9.9 ms before and 6.4, 6.1, 5.8 after.

## With stock git

Whole commands in seconds, one run each, after the parallel encoding and before the tree batch. The machine's load was 160.
SSH is to the warm instance; there was no sshd for the peer.

| Command | Client, repository | `git http-backend` | Cold | Warm | Warm, SSH |
|---|---|---:|---:|---:|---:|
| `clone --depth 1` | 2.39, curl | 1.00 | 0.63 | 0.38 | 0.54 |
| | 2.56, Django | 1.45 | 1.19 | 0.62 | 0.89 |
| `fetch`, 10 commits | 2.39, curl | 0.25 | 0.98 | 0.24 | 0.25 |
| | 2.56, Django | 0.26 | 1.05 | 0.20 | 0.27 |
| `fetch --deepen 100` | 2.39, curl | 0.69 | 1.31 | 0.52 | 0.59 |
| | 2.56, Django | 0.77 | 1.78 | 0.52 | 0.65 |
| `checkout` in a blobless clone | 2.39, curl | 1.20 | 0.82 | 0.57 | 0.77 |
| | 2.56, Django | 2.20 | 1.25 | 0.99 | 1.16 |
| `log -p -20` in a blobless clone | 2.39, curl | 1.73 | 2.78 | 0.79 | 2.33 |
| | 2.56, Django | 2.25 | 4.24 | 0.85 | 1.84 |

Each lazy fetch over SSH is a new connection. Git 2.56 prints "warning: redirecting to" for any URL that holds credentials,
with `git http-backend` too; no redirect is sent.

## What failed

- Looking up the wants, the shallow commits and the haves in one batch should have saved two round trips on Django. It measured
  0.73, 0.69, 0.72 s against 0.71, 0.69, 0.72, with 89 requests in place of 70, and was dropped.
- Wrong guess: that SSH is much slower for a large clone. One full clone took 27 s against 13 s over HTTP, but replayed
  without git it took 0.7 s, so that was the machine's load.
