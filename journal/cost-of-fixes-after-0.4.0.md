# What the fixes after 0.4.0 cost

0.4.0 (`c44e15ce`) and the fixed code ran alternately, three times each, on a virtual machine with 32 cores of AMD EPYC that ran nothing else:
`packlog-bench WORKLOAD --data /dev/shm/bench`. Every run is listed, and none had a failed operation or a wrong answer.

| Commit | Workload | Figure, ms | 0.4.0 | Fixed |
|---|---|---|---|---|
| `fdab119b` | `burst-clones` | push p99 | 441, 413, 379 | 397, 398, 365 |
| | `burst-clones --minio` | push p99 | 816, 921, 676 | 1,100, 1,430, 1,120 |
| | | push p50 | 528, 523, 499 | 779, 802, 761 |
| `abe20a6e` | `burst-clones` | push p99 | 439, 364, 398 | 359, 371, 366 |
| | | push p50 | 275, 249, 253 | 253, 246, 253 |
| | `burst-clones --minio` | push p99 | 728, 694, 683 | 1,080, 1,200, 1,410 |
| | | push p50 | 520, 496, 504 | 765, 833, 844 |
| | | full clone p99 | 1,350, 1,140, 1,160 | 1,550, 1,270, 1,210 |
| | `burst-clones --affinity` | push p99 | 347, 315, 318 | 359, 300, 354 |
| | `land` | merge p99 | 2,740, 2,570, 1,980 | 1,960, 2,370, 2,600 |
| | `land --minio` | merge p99 | 5,390, 3,850, 4,730 | 3,980, 2,640, 4,910 |

Only MinIO's pushes are slower beyond the spread of the runs. The cause is that [each slot is read back](bugs/minio-combiner-builds-on-overwritten-slot.md) before the next is written.
`abe20a6e` adds the stricter checks for stores that skip syncs.

## The later fixes

`9243c39b`, which has the fixes above, ran against two later commits in the same way. The host was shared during these runs: the virtual processors waited for up to 700 s per run,
which explains the outliers of both sides. Only the last pair of `be180720` ran undisturbed, with waits of 1 and 11 s. No operation failed.

| Commit | Workload | Figure, ms | `9243c39b` | Later |
|---|---|---|---|---|
| `43fe0594` | `burst-clones` | push p99 | 465, 5,900, 1,910 | 446, 1,100, 954 |
| | `burst-clones --minio` | push p99 | 2,790, 2,210, 4,070 | 1,080, 4,470, 1,920 |
| | `land` | merge p99 | 3,580, 2,200, 1,760 | 1,770, 3,520, 2,890 |
| | `land --minio` | merge p99 | 4,920, 9,220, 2,950 | 9,700, 6,850, 7,230 |
| `be180720` | `burst-clones` | push p99 | 1,180, 400, 366 | 459, 482, 435 |
| | | push p50 | 744, 256, 254 | 276, 262, 253 |
| | `burst-clones --minio` | push p99 | 3,710, 4,620, 1,060 | 1,440, 1,300, 1,240 |
| | | push p50 | 2,680, 3,090, 762 | 1,130, 995, 952 |
| | `land` | merge p99 | 3,620, 2,030, 1,920 | 2,180, 2,790, 2,320 |
| | `land --minio` | merge p99 | 3,220, 4,210, 4,220 | 5,270, 5,140, 4,290 |

The embedded store's p99 rose by about 70 ms. The likely cause is that it now runs [every check for lost writes](bugs/checks-for-lost-writes-had-exceptions.md).
MinIO's median rose by about 200 ms, as expected from [the advertisement's wait for the read-back](bugs/overwritten-slot-reaches-consumers.md). Merges probably take 0.1 to 1 s longer; the runs overlap.

## The latest fixes

`6b37b008`, which has all of the above, ran against `446fa633` in the same way. The virtual processors waited for 5 to 58 s per run of about 900 s of CPU time. Every workload exited with 0.

| Workload | Figure, ms | `6b37b008` | `446fa633` |
|---|---|---|---|
| `burst-clones` | push p99 | 466, 467, 418 | 436, 427, 402 |
| | push p50 | 268, 273, 253 | 249, 258, 263 |
| `burst-clones --minio` | push p99 | 1,560, 1,610, 1,300 | 1,620, 1,720, 1,410 |
| | push p50 | 993, 1,010, 976 | 1,020, 1,030, 1,010 |
| `land` | merge p99 | 2,220, 2,260, 2,440 | 2,100, 2,100, 2,120 |
| `land --minio` | merge p99 | 5,170, 3,380, 3,540 | 5,970, 5,640, 4,260 |
| | merge p50 | 3,620, 3,180, 3,330 | 5,650, 5,120, 3,740 |

Merges on MinIO took 0.4 to 2 s longer in each pair. [The later takeover](bugs/merge-calls-time-out-on-saturated-store.md) is not the cause: in six alternating runs, p99 was 6,900, 3,630, 6,010, 7,890, 4,600 and 7,540 ms before `6de73843`,
and 6,250, 5,200, 5,690, 4,500, 4,330 and 6,430 ms with it. One commit's runs thus differ by more than the pairs above, and three runs cannot show a cost of that size.
MinIO's push p99 was 60 to 110 ms higher in each pair, within the spread of the runs.
These workloads have no token with a write rate, no object of 0.4.0, no Ceph and no HAProxy.

## The last fixes

`dd7fd986`, which has all of the above, ran against `394a5d42` in the same way. The virtual processors waited for 138, 14 and 383 s in its runs, and for 10, 2 and 160 s in those of the later commit. Every workload exited with 0.

| Workload | Figure, ms | `dd7fd986` | `394a5d42` |
|---|---|---|---|
| `burst-clones` | push p99 | 1,030, 447, 421 | 422, 449, 445 |
| | push p50 | 485, 254, 255 | 261, 251, 252 |
| `burst-clones --minio` | push p99 | 1,570, 1,650, 1,330 | 1,380, 1,380, 2,080 |
| | push p50 | 1,130, 1,080, 993 | 988, 1,020, 1,340 |
| `land` | merge p99 | 2,110, 2,440, 2,960 | 2,110, 2,010, 2,050 |
| `land --minio` | merge p99 | 3,360, 3,290, 13,800 | 7,190, 5,820, 6,710 |

Two of those pairs suggested slower merges on MinIO, so that workload ran seven more times, against `4f368d45`. Its p99 was 5,970, 4,950, 3,510, 7,290, 4,760, 4,210 and 6,620 ms before,
and 6,620, 4,620, 4,260, 6,490, 3,980, 4,500 and 5,100 ms after. No workload shows a cost beyond the spread of its runs. None has idempotency keys, denied paths or a wrong clock.

The fixes were not measured one by one, and no workload covers backups, repairs, purges, imports or the API's reads. Each [entry](bugs/README.md) counts its own requests.
