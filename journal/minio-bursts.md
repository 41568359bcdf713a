# Bursts on MinIO

## Problem

`packlog-bench burst-clones --minio FILE` had a push p99 of 1.4 to 9.4 s, against 0.4 s on the embedded store. The target is 750 ms.

## Cause

In the traces of slow runs, the **winning** write of a slot took 0.3 to 0.9 s, while probes of the same key got 404 in the usual time.
MinIO takes a shared lock for each read, also of an absent key, and a write polls for the exclusive lock. Its source confirms that: `lockLoop` in
`internal/lsync/lrwmutex.go` retries after 0 to 50 ms, and gives writers no preference.

1. A slot is late, because a listing or the machine is slow.
2. More pushes wait, and each of their instances probes that slot four times per round trip.
3. The write finds the lock free less often, so the slot is later still.
4. All followers time out together. Up to 82 wrote one slot, each under the same lock, and many also wrote the tail.

## Options

`TestBurstOnEachProfile` of `commitload` models the lock and serial listings. The figures are the p99 of a push in round trips, over 4 to 12 seeds.
Each row was measured against the state before it.

| Change | Model | Kept |
|---|---|---|
| Probes at most once per round trip, and every half of the time without a slot | **44.9 to 17.4** if reads hold the lock for 1 ms; 13.7 to 14.6 at 0.3 ms | Yes |
| The interval equals the whole time without a slot | 21.8 at 1 ms, 20.6 at 0.3 ms | No |
| An upload follows the listing, not the probe that proves the head; three of those probes at once on a busy log | 16.2 to 14.7; median 10.6 to 9.2 | Yes |
| Two listings of uploads in flight, not six | 15.2 to 13.4 | Yes |
| Listings half as often | 15.2 to 15.7 | No |
| A warm instance probes instead of listing | 13.4 to 13.0; 2.8 to 1.8 LISTs per push | Yes |
| The proof that a slot is absent overlaps the previous write | From the upload: 10.8 to 10.2 | Yes |
| A random delay of takeovers, up to 1.5 R | 45.7 to 42.5 on an overloaded store, which is within the noise; 51.0 with 3 R | Yes |
| Only the writer of the previous slot hedges or duplicates a write, or stores the tail before it has won | 0.03 to 0.05 fewer PUTs per push | Yes |

**Wrong guess.** That the losing writes were the cause. A model with only their lock time did not diverge, and real runs with staggered takeovers
still took 0.8, 1.8, 3.0 and 4.1 s on a busy host. The longer probe interval was first dropped, because that model showed no gain.

With those changes, three runs took 815-1,216 ms.

## The onset

The slowest pushes then all started in the first 0.6 s, when listings of uploads took up to 220 ms. On a drive that reports itself as rotational, as this virtual one does,
MinIO reads every listed key under one mutex (`walkReadMu` in `cmd/metacache-walk.go`). About 30 contenders and 330 cold syncs queued there. The model's case "minio on a rotational drive" has that queue, and is more pessimistic than the real runs.

| Change | Model p99, R | Kept |
|---|---|---|
| The probes for the head run beside the second round of a cold sync | 14.0 to 13.6 without the queue, together with [other changes](burst-onset.md#a-second-pass-for-040) | Yes |
| A contender's first write claims the role, and only the winner lists | **32.6 to 13.3**. At 2 pushes a second: 16.5 to 14.6, for 2.5 more LISTs per push. | Only [at a sign of contention](bugs/minio-election-damages-log.md) |
| A fetch waits for the listing in flight, and then probes | 13.3 to 12.8 | Yes |
| The combiner lists 4 slots of uploads, not 8 | 12.9 | No |
| Followers probe twice as often | 12.2; but 15.2 to 17.3 if MinIO is short of CPU | No |
| Four copies of every slot write, each of which polls for the lock | 13.2; 15.6 to 15.0 if short of CPU, for 0.24 more PUTs per push | No |
| Four copies only after a slow slot | 12.7; 14.8 if short of CPU. Real runs show no gain beyond their spread. | Yes |

**Not built.** The read-back could be skipped for a slot that provably had no rival, if rivals promised to wait after a combiner's slot. The first slots of a burst do have rivals, and their pushes are among the slowest.

## Result

Seven runs on 32 idle cores took 712, 787, 794, 820, 889, 925 and 968 ms; 787, 820 and 925 include the last row. **The target of 750 ms is missed by about 70 ms.** No run exceeded 1.2 s.

The bottlenecks are the protections and the lock. The median push takes 9 R against 4.5 on the embedded store: 3 R of that [read the verdict back](bugs/minio-slot-overwritten.md).
From 0.4 to 0.9 s, while cold clones read their packs, single slot writes take 110-150 ms instead of 50. Slow writes also lengthen the read-back's delay.
These causes come from request traces and from MinIO's source. MinIO was not profiled.

Ceph has no figure with 200 instances. On a saturated machine, its gateway answered the start-up probes with 503 until an instance exited.
