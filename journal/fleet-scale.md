# Half a million repositories

## Question

By design nothing grows with the number of idle repositories: a request names its keys, start-up lists nothing, and a sweep
reads only `due/` and `uploads/`. This entry checks that on a store of 50,000 and then of 520,000 real repositories, each created
by a push and settled by `packlog gc --grace 0s`. The machines and the current figures are in [docs/scale.md](../docs/scale.md).

## Result

| Repositories | Push p50, p99 | Creation p99 | Depth-1 clone p99 | R | Mean resident | Start-up, median of 5 | `gc` with nothing due |
|---:|---|---:|---:|---:|---:|---:|---|
| 50,000 | 548, 878 ms | 426 ms | 690 ms | 63 ms | 53 MiB | 345 ms | 3 LISTs |
| 520,000 | 566, 926 ms | 435 ms | 720 ms | 68 ms | 45 MiB | 351 ms | 3 LISTs |

Nothing in the product had to change for this. The first row's traffic ran on a build that was ten minutes older, and its instances
had been scraped for 30 s before the run, which may explain their memory.

## Settling is the expensive part

The fill ran at 1,670 creations a second on four instances without injected latency. Settling one repository takes about 19 requests
in 17 sequential round trips (a `replace`, a `fence`, two deletes, a checkpoint), so `gc` is bound by how many it runs at once:

| Repositories at once | Settled | Time | Rate | CPU of the store's 8 cores |
|---:|---:|---:|---:|---:|
| 16 (was fixed) | 49,999 | 147 s | 340/s | 30 to 45% |
| 128 | 473,768 | 634 s | 748/s | about 70% |

`gc` got `--concurrency`, with a default of 64. Servers stay at 16, because they share a sweep. Computed, not measured: at 55 ms a
request, one process settles about 70 a second whatever the flag, since a repack holds one of four permits while it reads its input.

## Memory follows the recent repositories

The four instances of the fill each saw 420 new repositories a second, and peaked at 650 to 675 MiB resident. Ten minutes after the
fill they were at 100 MiB. The caches' limits bound that peak; the count of repositories in the store does not enter.

A heap profile of one instance after 4,000 creations shows what a new repository holds, for up to two minutes: 5.4 KB for the pack that the
instance has just stored, and about 2.5 KB of state. The caches' own estimates were 5.4 and 3.0 KB. Nothing else grows with the count. A pack
that nobody has read by then is now dropped, where it used to take an entry of the disk cache for half an hour.

`fleet` on 200 instances once reported 52 MiB at 10,000 repositories and 96 MiB at 100,000. The guess was state held per repository, but
500 repositories an instance are 4 MB. The rest is presumably garbage of the tenfold fill, within the collector's 64 MiB of headroom.
The workload now restarts the instances before the last part of each fill, so that at every size they have created as many repositories as
for the first run. Restarting after the whole fill would have hidden what creations leave behind. One run of `--repositories 4000,40000`
gave 42.6 and 44.7 MiB.

## A measurement that misled

A second run at 50,000 repositories read 777 MB where the first had read 246 MB, and push p99 rose to 1,110 ms. The first run had
added hundreds of branches to the most popular repositories, so the workload itself had grown. For the run at 520,000, the 1,000 most
popular repositories were removed from the store and created again.
