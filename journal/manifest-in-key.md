# Manifest in the body or in the key

## Problem

A combiner learns of an upload from a listing, and then needs one more round trip to read its manifest. If the listing
carried the manifest, a contended push would commit about 1 R sooner.

## Options

| Option | Outcome |
|---|---|
| The manifest in the upload's own key | Not built. A manifest with its object filter is about 250 bytes in base64, and the key is stored in the slot twice, for the push and for the merge that replaces it. That alone breaks the budget of 1 KB of log per push. |
| **In the body** (default) | One PUT per push, and one GET by the combiner, which also gives it the bytes to merge. |
| In the key of a second, empty object (`--manifest-in-key`) | Written beside the upload, only when the repository looks contended. The combiner uses it only if the listing shows both. |

## Figures

200 instances, 30-80 ms per store request.

| Workload | Body | Key |
|---|---|---|
| Virtual time, 300 pushes in 2 s: p50 / p99 | 7.0 / 10.1 R | 6.5 / 9.1 R |
| The same: listed keys per push, $ per million | 54, $21.3 | 97, $26.0 |
| Virtual time, 10 pushes/s: p99, $ per million | 9.9 R, $37.8 | 8.9 R, $41.0 |
| `burst` in 2 s, one run on a loaded machine: p50 / p99 | 415 / 588 ms | 373 / 546 ms |
| `burst-clones`, three alternating runs on idle 32 cores: p50 | 433, 432, 440 ms | 386, 387, 399 ms |
| The same: **p99** | 790, 680, 723 ms | 732, 687, 702 ms |
| The same: PUTs | 396, 398, 387 | 695, 669, 677 |

## Choice

The body stays the default. The key gains 45 ms at the median, as predicted, but the main job's p99 does not move beyond
the noise. Its slowest pushes are the first ones, which upload before any contention is visible and so write no second
object. The price is certain: 70% more PUTs, listings twice as long, and twice the keys to collect.

Turn it on where bursts are long and the median matters more than $5 per million pushes.

## Reversed: the upload's own key

The first option was rejected for a cost that an encoding removes. A slot stores the key in binary and derives the operation from it, so a record grows by
under 10 bytes per push. Only the merge's list of inputs repeats the manifest, about 190 bytes, and checkpoints hold longer keys for unmerged uploads.
With no second PUT, every push can use it, also the first ones of a burst. A second PUT would also have halved the pushes that one prefix admits.

| | Body only | Own key |
|---|---:|---:|
| Virtual time, main job, upload to verdict: p50 / p99 | 3.82 / 5.29 R | 2.79 / 4.07 R |
| The same: $ per million | 34.0 | 31.4 |
| `burst-clones`, one run each, with the [new policy](commit-redesign.md) against the former: p50 / p99 | 403 / 629 ms | 318 / 454 ms |
| The same with `--store-latency s3` | 280 / 513 ms | 230 / 379 ms |

It is now the default, and the second object is gone. A key has at most 800 bytes, which holds a push of about 90 objects; larger manifests are read from the body.
A component has at most 227 bytes, because versitygw adds 28 for a temporary name, so most uploads get a directory of their own on a file-backed store.

Keys now show ref names and actors, and keys appear in access logs and are not encrypted at rest. `--no-manifest-in-key` keeps the other design for that reason.
