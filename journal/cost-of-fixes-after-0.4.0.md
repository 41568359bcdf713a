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

The fixes were not measured one by one, and no workload covers backups, repairs, purges, imports or the API's reads. Each [entry](bugs/README.md) counts its own requests.
