# A link per instance, and whether small reads should go first

## Problem

On separate machines, `burst-clones` had a push p99 of 640-944 ms on a cold fleet, and 399 ms on a warm one. The slowest pushes started while the instances loaded 4-5 GB for clones, and even their syncs took 253-588 ms at p99.
Loopback shows none of that. We supposed that small reads queue behind bulk reads on each instance's link, and planned to send them first. The aim was a p99 of at most 1.25 times that without a limited link.

## The model

`--instance-bandwidth` gives each instance one queue per direction in the fault proxy, in order of arrival. A connection has at most 256 KiB in it, like TCP's window, so each bulk read in flight delays a small response by 6.5 ms at 40 MB/s.
That window is an assumption, and was not tuned. The model has no packet loss or slow start, and the instance's traffic with its clients does not use the link. 40 MB/s is an eighth of one of those machines' links.

## Measurements

`burst-clones --seed N` at `34bed982`, on 32 otherwise idle cores. Each cell lists seeds 1, 2 and 3, in ms. The first two rows alternated, and so did each later pair.
The later rows use [a patch](instance-links.patch) to that commit. It shares a link of 350 MB/s among 20 instances, as a store front end of that cluster did. It also gives the link an *ideal priority queue*,
in which the hints and all requests of priority High preempt the others. That bounds what any ordering of reads by priority in the client can gain.

| Link | Push p99 | Log GET, p99 in the first 2.3 s | Validation p99 | Full clone p99 |
|---|---|---|---|---|
| None | 462, 442, 441 | 100, 87, 81 | | 918, 833, 832 |
| 40 MB/s | 488, 486, 496 | 111, 107, 105 | | 1,230, 1,290, 1,290 |
| 40 MB/s, again | 677, 478, 496 | 269, 113, 109 | 183, 157, 156 | 1,670, 1,220, 1,190 |
| 40 MB/s, ideal priority | 486, 505, 534 | 83, 84, 91 | 162, 155, 167 | 1,200, 1,230, 1,210 |
| 10 MB/s | 1,200, 1,030, 1,050 | 349, 364, 342 | 549, 454, 531 | 3,550, 3,780, 3,700 |
| 10 MB/s, ideal priority | 734, 733, 760 | 145, 136, 141 | 429, 417, 409 | 4,280, 3,970, 3,940 |
| 350 MB/s for 20 instances | 418, 410, 464 | 83, 81, 82 | 91, 95, 102 | 840, 793, 854 |
| The same, ideal priority | 446, 455, 495 | 82, 84, 84 | 93, 98, 92 | 786, 939, 864 |

The run with 677 ms had an R of 71 ms instead of 61, and none of its slowest 15 pushes started in the first second. It was the first run on its machine, and probably measures that.

- **40 MB/s does not reproduce the tail.** The p99 is 1.10 times that without a link, so the aim is met without any change. The links of the front ends do not reproduce it either.
- **The 45 ms that it adds are transfer, not queueing.** Validation of the slowest 5% rises from 80-83 to 120-135 ms, and ideal priority leaves it there. The [tip hint](tip-hint.md) of 2.5 MB takes 62 ms on that link.
- **10 MB/s exceeds the tail, with its symptoms:** the advertisement's p99 is 438-682 ms. So the cluster behaved like links of between 10 and 40 MB/s per instance, although their nominal rate was 44.
  Its links were tunnels in user space, on hosts that withheld 6-22% of the CPU time. We could not separate those causes.

## Decision

The store client does not order reads any further. At 40 MB/s the ideal order gains nothing. At 10 MB/s it gains 30%, and is still 1.7 times the p99 without a link, because the hint alone takes 250 ms.
A client can only approach that order by keeping fewer bulk bytes in flight. That [costs clones](large-clone-pacing.md#the-stores-links), unless it knows the link's rate, and a cold instance does not.

What remains is to read less. [A later design](congested-links.md) does that, and paces clones once an instance has measured congestion.
