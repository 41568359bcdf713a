# Sustained load at S3's prefix rates

The delay that this entry chose has been replaced: see [store-overload.md](store-overload.md).

## Problem

With `sustained --throttle`, the proxy admits 5,500 reads a second under `uploads/<repository>/`. The run had a p99 of 2.7 s at a mean
of 0.86 s, and half of the reads under that prefix were rejected.

## Roofline

A push causes 4.7 reads there: its manifest, its upload for the merge, and 2.7 earlier uploads with thin bases. So the limit is 1,170
pushes a second. 1,000 agents in a closed loop then wait 855 ms on average, whatever the server does. It can only choose how evenly.

## Options

| Option | Pushes/s | p99 ms | Runs |
|---|---|---|---|
| Backoff alone, last 12 of 24 s | 1,096, 1,123, 1,126 | 1,842, 2,954, 3,040 | alternating, own machine |
| **An even delay**, last 12 of 24 s | 1,120, 1,102, 1,110 | 1,250, 1,196, 1,236 | |
| Backoff alone, all 24 s | 1,042, 1,112, 1,110 | 1,838, 2,656, 2,784 | the same runs |
| **An even delay**, all 24 s | 1,138, 1,144, 1,132 | 1,498, 1,461, 1,838 | |
| Backoff alone, 16 s | 1,175, 1,172, 1,151 | 2,636, 2,710, 2,531 | alternating, own machine |
| The combiner merges ([sustained.md](sustained.md)), 16 s | 1,228, 1,243, 1,196 | 2,632, 2,556, 2,605 | |
| Backoff alone, 20 s | 1,154 | 1,657 | one each, shared machine |
| `--manifest-in-key`, 20 s | 1,088 | 1,428 | limited by CPU |

In the first run of backoff alone the machine was short of CPU time (R was 83 ms), so fewer reads were rejected.

Exponential backoff sheds load by lottery: most requests pass, and a few wait for seconds. The chosen wrapper keeps a moving average of the
share of rejected reads per prefix, and delays every new read in proportion. The other two pairs sent 275,000-281,000 GETs in place of 352,000-370,000,
and had 1,760-2,190 live packs at most in place of 3,710-3,780, presumably because merges no longer wait for their unluckiest input.

The control is proportional. With additive increase and decrease, each instance's delay would be a random walk, because only the sum
over the instances is fed back. The average spans 8 s and ignores the first 5%, so that a burst or a store with 1% of errors causes no
delay; the price is the higher p99 of the first seconds. These constants come from that reasoning and were not swept.

## What that left

The run stays below 1,200 pushes a second and above a p99 of 1 s. Both need at most about 3.5 reads per push under one prefix.

- **Several upload prefixes** multiply the listings of every combiner, collector and sweep.
- **Copying a branch's recently changed files into each upload** leaves one base read, but nearly doubles the uploads, and pays off only
  for working sets as small as the benchmark's.
- **A copy of each slot's uploads under `packs/`** moves the base reads to another prefix, for 21 KB more written per push.

## Several prefixes

The first of the three was built later. [Manifests in keys](manifest-in-key.md) left 3.3 to 3.7 reads per push, or about 1,600 pushes a second on one prefix.
With 1,600 uploads in the window, a pacing combiner's slots ask pushers to choose one of four prefixes by hash. The feared listings are paid only then: the combiner
lists the shards until 16 slots after the last such request, and collection lists them only for a repository whose log has ever held one. On 25 machines, 20,113
pushes took 462 listings, and no read of an upload was throttled at up to 8,600 a second. The limit moved to the log's prefix and to CPU.

| Also considered | Verdict |
|---|---|
| Half of the packs under `packs/`, announced by a manifest alone | No new kind of key, but a second, sequential PUT |
| Finding the shards by one delimited listing per collection | Built first. It cost every quiet repository two more requests to settle |

The field that records the request at first had the same CBOR number as another new one, and the encoder silently dropped both from checkpoints. The simulation found
the uncollected uploads once its thresholds were low enough to reach shards.
