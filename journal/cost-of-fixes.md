# What the fixes of 0.3.0 cost

0.2.0 (`6581a22`) and the fixed code ran alternately, three times each, on a virtual machine with 32 cores of AMD EPYC that ran nothing else:
`packlog-bench WORKLOAD --data /dev/shm/bench`. Every timed run is listed, and none had a failed operation or a wrong answer.

| Commit | Workload | Figure | 0.2.0 | Fixed |
|---|---|---|---|---|
| `5d0d71d` | `burst-clones` | push p99, ms | 434, 392, 363 | 431, 414, 417 |
| | | push p50, ms | 270, 260, 260 | 289, 292, 292 |
| | | full clone p50, ms | 284, 272, 227 | 326, 332, 322 |
| | | full clone p99, ms | 907, 833, 832 | 865, 863, 872 |
| | `burst-clones --stock-git` | push p99, ms | 409, 470, 438 | 487, 465, 3,103 (the machine waited 154 CPU seconds for its host) |
| | `wake` | push p50, ms | 265, 239, 249 | 260, 253, 268 |
| | | full clone p50, ms | 182, 180, 187 | 251, 260, 262 |
| `cdd8685` | `burst-clones` | push p99, ms | 691, 378, 392 | 390, 384, 391 |
| | | push p50, ms | 438, 266, 259 | 295, 296, 283 |
| | | full clone p50, ms | 315, 261, 228 | 341, 344, 322 |
| | | full clone p99, ms | 1,494, 784, 791 | 1,748, 962, 857 |
| | `burst-clones --stock-git` | push p99, ms | 427, 454, 405 | 483, 468, 472 |
| `73fbdba` | `burst-clones` | push p99, ms | 419, 382, 356 | 416, 408, 407 |
| | | push p50, ms | 276, 253, 255 | 294, 291, 297 |
| | | full clone p50, ms | 291, 274, 259 | 336, 316, 328 |
| | `burst-clones --stock-git` | push p99, ms | 464, 430, 424 | 467, 508, 446 |
| `4bf89fb` | `burst-clones` | push p99, ms | 535, 362, 359 | 404, 421, 405 |
| | | push p50, ms | 303, 248, 257 | 294, 304, 291 |
| | | depth-1 clone p99, ms | 565, 401, 419 | 381, 377, 380 |
| | | full clone p99, ms | 1,083, 781, 827 | 907, 959, 872 |
| | | server CPU, s | 72, 39, 39 | 39, 41, 41 |
| | `burst-clones --stock-git` | push p99, ms | 488, 435, 413 | 484, 487, 501 |
| `d96de7b` | `burst-clones` | push p99, ms | 519, 363, 378 | 371, 369, 360 |
| | | depth-1 clone p99, ms | 556, 391, 412 | 378, 395, 401 |
| | | server CPU, s | 76, 41, 42 | 43, 42, 41 |
| | `burst-clones --stock-git` | push p99, ms | 449, 528, 526 | 465, 473, 457 |
| `a396b8d` | `burst-clones` | push p99, ms | 413, 377, 390 | 378, 404, 369 |
| | `burst-clones --stock-git` | push p99, ms | 416, 4,990, 428 | 505, 660, 672 |
| | `single` | push p50, ms | 171, 194, 173 | 177, 171, 180 |
| | `burst-faults` | push p99, ms | 644, 2,019, 759 | 1,031, 749, 819 |
| | `land` | merge p99, ms | 4,829, 3,472, 2,483 | 2,990, 3,208, 4,475 |
| `2c849ae` | `burst-clones` | push p99, ms | 355, 363, 374 | 403, 381, 373 |

In the main job a push takes 30 to 45 ms longer, and a full or blobless clone 50 to 85 ms. That fits the round trips of two fixes: a verdict
[waits for evidence of the preceding slots](bugs/lost-slots-under-busy-instance.md), and every fetch reads fresh state. Up to `d96de7b`, which
has neither, there was no cost beyond the spread of the runs. In most runs on `a396b8d` the machine waited 70 to 170 CPU seconds for its host,
so those rows cannot resolve a difference of less than about a half. Stock git looked slower there, which the quiet runs on `d96de7b` did not repeat.

These workloads run on loopback without TLS, and on versitygw. So they do not measure the second handshake of `git push` on a real network, the extra
round trip of an incremental fetch, or those of a listing and a write on MinIO. The fixes were not measured one by one; each [entry](bugs/README.md) counts its own requests.

With `--memory-limit 512MiB` on a large repository, a tester (a model) measured 1.9 times the time of 0.2.0 for `diff` and `changes` with `merge_base=true`.
The likely cause, not profiled, is that the search starts again at 4,096 commits and at each fourfold growth, to reserve its memory.

## Every cost of release 0.3.0

- A contended push takes about one more store round trip: 30 ms in the main job.
- `git push` needs one more TCP and TLS handshake, and each fetch and each later page of the API one more store round trip.
- On MinIO and a separate versitygw, a write takes three more round trips, because its slot is read back.
- On MinIO, most log listings take one more round trip, and those of lists and maintenance two more. After a failed store request, an instance reads its last slot again.
- A merge call merges its first source once more, and with a key takes one more round trip. A Git LFS upload takes one more GET and three more round trips per object.
- Pushes to a branch wait for up to three attempts of a merge that they keep overtaking, which may take minutes. With a `.gitattributes` file, a push reads its small blobs twice.
- An instance checks the revocation list with two GETs and a LIST in place of one GET, and opens up to 576 store connections in place of 256.
- A keyed write on a very busy repository may read the last 11 minutes of its log, once per instance.
- A clone's first push to a repository without Git LFS objects takes two more round trips per ref, if git-lfs is installed.
- The strategies `group` and `backoff` write about 7% fewer slots.
- A push to a quiet repository on a warm instance reads about two earlier slots again, in no more round trips.
- A purge of a fork reads all of its inherited packs. After a crash or store failure during a Git LFS upload, the purge of a deleted repository waits up to 17 minutes.
- `repair` reads every live pack, and refuses more often.
