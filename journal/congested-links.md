# Cold instances on a congested link

## Problem

On separate machines, a cold fleet's burst had a push p99 of 640-944 ms, against 399 when warm, and 2.2 s on 1,000 instances. A cold push waited for a [tip hint](tip-hint.md) of 2.5 MB,
and then read ahead 1.4 MB more, to use a few KB. Clones filled the same links. Each update of the default branch also rewrote the hint of all upper layers.

## The model

[A patch](congested-links.patch) to `3a5b92d6` gives the real nodes of `burstmodel` the fault proxy's [links](instance-links.md) in virtual time: `EXP=3 go test -run 'TestExp$' ./internal/dev/burstmodel`.
It uses the default repository, 100 cold instances, 150 pushes in 2 s and 250 clones in 2.5 s. The last column has 300 pushes and 50 clones, a tenth of the run on 1,000 instances.

The shared links were chosen to be saturated, below the nominal 350 MB/s of the cluster's front ends. They then show its symptoms: a validation p90 of 201 ms and an advertisement p99 of 268 ms on the first.
That does not prove that the cluster had this cause.

## Options

Push p99 in ms, pooled over three runs; the first row over two. Differences below 40 ms are noise.

| | No limit | 40 MB/s each | 10 MB/s each | 120 MB/s for 20 | 200 MB/s for 100 |
|---|--:|--:|--:|--:|--:|
| Before | 353 | 422 | 1,300 | 881 | 1,782 |
| A. The hint's index has its own request. Late entries are canceled, and a push then reads only its bases. | 363 | 425 | 1,180 | 668 | 960 |
| B. A, and a push bypasses a clone's load at once | 358 | 429 | 925 | 718 | 961 |
| C. B, and one load of clones at a time | 365 | 415 | 752 | 635 | 938 |
| **Final: two at a time, and no read-ahead after the hint** | 364 | 419 | 723 | 614 | 960 |
| C, and each slow load is followed by a pause | 364 | 406 | 745 | 591 | 916 |
| C, and no read-ahead of entries during any burst | 362 | 406 | 750 | 580 | 918 |
| C, with two at a time also without congestion | 358 | 419 | 750 | 619 | 919 |
| C, with earlier detection | 365 | 434 | 754 | 600 | 835 |
| All of those, at one load | 378 | 419 | 659 | 572 | 823 |
| C without any hint | 405 | 462 | 763 | 718 | 1,461 |

| Before; final | No limit | 40 MB/s each | 10 MB/s each | 120 MB/s for 20 | 200 MB/s for 100 |
|---|---|---|---|---|---|
| Push p50 | 245; 240 | 251; 248 | 363; 343 | 331; 296 | 704; 464 |
| Depth-1 clone p99 | 426; 435 | 530; 542 | 1,630; 1,095 | 1,168; 755 | 2,310; 1,351 |
| Full clone p50 | 475; 479 | 824; 897 | 2,635; 2,582 | 961; 1,046 | 2,167; 1,873 |
| MB read | 1,631; 1,613 | 1,635; 1,621 | 1,637; 1,672 | 1,634; 1,640 | 771; 712 |

The stricter rows gain up to 130 ms more, but cost full clones 30-100% on links that are not saturated.

On a congested link, a cold push reads 384 KiB of the hint, what was in flight of its rest, and about 300 KB of blocks, in two rounds. On a free link it still reads the whole hint, in one.

**Bases in one round, by their IDs,** were not built. A reader that has no state knows no size, so offsets in one object need a fixed, padded table. One key per range of IDs needs no padding,
but a push has about nine bases: nine more GETs on every cold instance, also for the small repositories that have no such keys and [exhaust the read quota](reads-at-the-quota.md). The instance would also stay cold.

## Real processes

`burst-clones` on 32 otherwise idle cores, seeds 1-3 in alternation. The later commit also has unrelated changes.

| | Before | After |
|---|---|---|
| Push p99 | 378, 375, 397 | 398, 378, 379 |
| With `--instance-bandwidth 10`: push p99 | 1,660, 1,030, 1,100 | 993, 966, 958 |
| ...push p50 | 436, 443, 545 | 559, 463, 484 |
| ...depth-1 clone p99 | 1,410, 1,160, 1,140 | 1,030, 1,020, 1,020 |
| ...GB read, with canceled responses counted whole | 6.05, 5.92, 6.04 | 6.24, 6.12, 6.14 |

**The gain is much smaller than in the model.** The model has no hedges, and a trace shows them repeating the hint's first range and loads of 2 MiB on the saturated link. That is the probable cause; it was not tested.

## The hints that an update writes

The uploads above the newest layer now have their own hint, so that of the layers changes only with each eighth update. 300 updates of about 18 KB each wrote 83 KB of the former, 72 KB of the latter and 36 KB of the base's hint per update.
Not hinting the uploads would cost a round to every cold push on the newest commit. A cold instance now sends four GETs for hints, where it sent two, and one while the store throttles it.

300 updates of 1 KB, on real processes, wrote 40 MB of hints in 350 PUTs. Release 0.5.0 wrote 159 MB in 312.

## The reads of absent hints

Most repositories have no hint, so the two further GETs cost $0.80 per million cold pushes, or twice that if the advertisement and the pack reach different cold instances. That is $8 to $16 of the [monthly bill](../docs/cost.md).
[A patch](congested-links-lazy-hints.patch) to `516b746d` makes an advertisement read only the first range, until that or the state shows a hint. `wake --seed 1`, one run each:

| | GET | LIST and PUT | Per million pushes | A cold instance has the hints after |
|---|--:|--:|--:|---|
| 0.5.0 | 381 | 126 | $52.16 | |
| **Four reads at once** | 407 | 124 | $52.19 | 1 R |
| The patch | 370 | 123 | $50.87 | 2 R |

The advertisement takes 1 R, so with the patch the first push to every repository that has a hint would wait up to 1 R longer. We kept the latency.

## Stalled loads

The two slots for the loads of clones are shared by all repositories, and a load held one until it ended. Two stalled loads thus blocked all clones that had queued behind them, for up to the timeout of a load.
A load of a throttled repository now leaves its slot, as it does the other shared ones, and a waiting clone checks twice a second whether it must still yield.
That costs pushes nothing: `burst-clones --instance-bandwidth 10 --seed 1` on 32 idle cores had a push p99 of 980, 854 and 1,020 ms at `f8553ddb`, and 920, 896 and 862 at `516b746d`.

## What remains

- **A cold push needs one round more than a warm one,** which alone is 1.2 times the warm p99. Nothing here shortens the p99 on loopback.
- **The bytes are the clones'.** Each instance that serves a full or blobless clone reads the history once. Only [routing](affinity.md) reduces that.
- An instance learns of congestion from its own first bulk read, which it cannot cancel unless that is the hint.
