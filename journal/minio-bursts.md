# Bursts on MinIO

## Problem

`packlog-bench burst-clones --minio FILE` had a push p99 of 1.4 to 9.4 s, against 0.4 s on the embedded store. The target is 750 ms.

## Cause

In the traces of slow runs, the **winning** write of a slot took 0.3 to 0.9 s, while probes of the same key got 404 in the usual time.
MinIO takes a shared lock for each read, also of an absent key, and a write polls for the exclusive lock. That mechanism is inferred from the traces
and from a model that reproduces them; MinIO itself was not profiled.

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

## Result

**The target is missed, and the final code has not been measured on MinIO.** Its model gives 14 to 18 R, or 0.8 to 1 s. Before the first row of the table,
ten real runs of several variants on 32 cores took 849, 882, 900, 966, 1,042, 1,057, 1,353, 1,794, 3,017 and 4,062 ms. The three slowest ran on a busy host.

A run that does not diverge pays for the protections: 3 round trips for [reading the verdict back](bug-minio-slot-overwritten.md), one or two for the probes
after a listing, and listings of uploads that take about two.
