# Hedging store requests

## Problem

A push is a chain of sequential store requests. If 1% of requests take 0.3-1 s, about 5% of five-request chains contain one,
so the store's tail becomes the push's p99. The floor is the p99 of the same chain without a tail.

## Measurement

2,000 chains of five sequential GETs, 200 at a time, through the fault proxy at 30-80 ms:

| Store | Hedging | p50 | p99 | p99.9 | Requests |
|---|---|---:|---:|---:|---:|
| no tail | off | 286 ms | 371 ms | 405 ms | 10,000 |
| no tail | on | 285 ms | 367 ms | 387 ms | 10,023 |
| 1% take 0.3-1 s | off | 291 ms | 1,155 ms | 1,582 ms | 10,000 |
| 1% take 0.3-1 s | on | 288 ms | 410 ms | 485 ms | 10,122 |

Hedging removes 95% of the tail's cost at p99 for 1.2% more requests, and costs 0.2% without a tail. It is on by default.
`Options.DisableHedging` exists for `packlog doctor` and the conformance suite, which examine the store itself.

## Decisions

These were reasoned, not measured against each other.

- **Delay: 1.25 times the 90th percentile of the last 64 requests.** Hedging at the 95th percentile itself would add 5% to the
  bill of a store without a tail. With a margin, a uniform 30-80 ms gives about 94 ms, which no ordinary request reaches.
  Reads, listings and writes have separate estimates, and the start-up probe supplies the first samples. Listings at first shared
  the reads' estimate and budget, so a store that lists slowly got nearly every listing twice.
- **Until 64 samples exist, the delay is at most 150 ms, and the probe is not hedged.** When 200 instances started on an overloaded
  machine, their probes sent 4,690 PUTs in place of 2,600, and the samples
  (mean 194 ms) would have kept the delay high on every cold instance.
- **Budget: one hedge per ten answers, at most 16 in a row.** When a machine is overloaded every request is late, and
  hedging all of them would add to the overload.
- **Put-if-absent is hedged too.** The copy may get 412 for the caller's own write. The caller already has to read the slot
  after any answer but 200, and one more round trip is shorter than the tail. After a 412 the other attempt
  gets one more hedge delay, because its 200 [saves that read](takeover-timing.md).
- **Deletes are not hedged.** No client waits for them.
- **The first attempt runs on the caller's goroutine**, so a request that needs no hedge costs only a timer.

## A heavy tail

With 5% of the requests at 0.5-3 s, one hedge is too few, and the 2 MiB reads of a cold instance had none. A request now gets up to three. A large read is hedged until its first
byte, and only one attempt receives the body, so a slow link gets no second copy. The two changes were not measured apart.

| `burst-clones --store-tail 0.05`, dedicated machine, alternating | Push p99, ms | Read from the store |
|---|---|---|
| `04868835` | 2,107, 2,941, 2,029 | 4.9 GB |
| `f7a23556`, which also has changes to the log | 662, 592, 501 | 5.2 GB |

On a saturated machine, `sustained` sent a third more upload PUTs than pushes, because each of 200 instances may hedge 16 times in a row. The delay now grows up to four
times as the second half of the budget is spent. Its gain is not proven: a later saturated run still had a quarter more.

A canceled read used to close its connection. A response of at most 64 KiB that arrives within 500 ms is now read and discarded. At most 32 dials run at once per priority, and a
request takes a released connection if that comes first. Neither was measured alone.

## A brown-out

`mixed --failures brown-out` makes 20% of the requests take 0.3-1 s, and push p99 rose to 4.9 s. Hedges used up their budget. The slow requests then
completed, became the 90th percentile, and raised the delay until hedging had stopped. A hedge that answers first, within the delay, is now refunded:
an overloaded store does not answer like that. In virtual time, at 200 reads a second:

| Slow attempts | p99 before | Hedges per read | p99 with refunds | Hedges per read |
|---|---:|---:|---:|---:|
| 20% | 923 ms | 0.11 | 263 ms | 0.23 |
| 35% | 981 ms | 0.04 | 960 ms | 0.16 |
| 50% | 987 ms | 0.02 | 985 ms | 0.04 |

## Lost hedges

A second reading (by a model) found four faults.

- **A refused hedge was never repeated.** The gate admits three until a prompt answer, so the fourth slow read of a cold clone waited its full 3 s.
  The timer now repeats, up to 8 times. Without that bound, a store that recovered from a stall got 61 hedges from one instance.
  Listings are exempt. With their hedges repeated, seed 1 of the `serial listings` case of `commitload` recovered too slowly. Of 160 seeds, 4 did so before that change,
  4 with it and 1 with the exemption, so the slow recovery is older, and the exemption's gain may be chance.
- **A failed hedge ended the hedging** of its request, which is 2% of all requests in the brown-out.
- **A read without a range was hedged during a large transfer,** since its size was unknown. The response's `Content-Length` now decides.
- **Requests without hedging became the 90th percentile** in a brown-out. Latencies above four times the median are now omitted.

Alternating runs on 32 cores. * marks a run during which the host was contended. The second column also has the next section's change.

| | Before | The first three fixed |
|---|---|---|
| `burst-clones --store-tail 0.05`: slowest clone, s | 2.7*, 5.4*, 3.1 | 1.3*, 1.4, 1.4 |
| The same: push p99, ms | 589*, 1,560*, 597 | 581*, 687, 619 |
| `mixed --scale 0.1 --shape default --repositories 2000 --duration 20s --windows 2 --failures brown-out`: push p99 of the worst class, s | 4.9*, 5.6*, 3.0 | 3.6*, 2.4, 2.7 |

## A saturated link

On separate machines, 5-6% of the store requests were hedges while the links were saturated, and 90% of them lost. The budget of one hedge per ten answers never stopped that, because a delay of
1.25 times the 90th percentile selects fewer. The hedged requests are also the largest ones, so they add more than their share of the bytes.

`TestHedgesAddLittleLoadToASaturatedLink` sends reads of 4 KiB and 1 MiB over one queue. The brown-out is that of the table above. The cells are the p99 in ms, and the hedges per read.

| Tokens: cost of a hedge; reward of a win | Link 50% used | 70% | 85% | Brown-out of 20% | Of 35% |
|---|---|---|---|---|---|
| 10; 10, as before | 634; 0.074 | 1,619; 0.062 | 3,256; 0.045 | 262; 0.23 | 928; 0.28 |
| 50; 50 | 476; 0.021 | 897; 0.021 | 2,673; 0.018 | **931**; 0.11 | 981; 0.08 |
| **100; 150** | 454; 0.011 | 767; 0.011 | 2,448; 0.012 | 262; 0.24 | 943; 0.29 |
| 100; 200 | 499; 0.011 | 767; 0.011 | 2,383; 0.012 | 263; 0.23 | 414; **0.51** |

A higher cost alone ends the hedging in a brown-out, where a fifth of the hedges are slow too. The reward lets the winners pay for those. With a reward of 200, a store on which a third of the requests are slow
would get 50% more of them, which a test forbids. The change was not measured on separate machines.

**The cost on a store with a wide distribution.** `TestStalledReadsAreHedgedBesideLosingHedges` has log-normal latencies with a median of 30 ms, and 0.5% of the attempts stall for 2 s. Those still get their hedges.
But the losing hedges now prolong the delay, so the tail is slower where fewer than two of three win. The cells are the p99 and the p99.9 in ms, and the hedges per read.

| Sigma | 10; 10 | 100; 150 |
|---|---|---|
| 0.3 | 64; 92; 0.031 | 64; 109; 0.017 |
| 0.6 | 107; 146; 0.076 | 123; 181; 0.027 |
| 1 | 156; 223; 0.166 | 219; 322; 0.088 |

## Random throttling of probes

A reader stops hedging paced slots, and prefers the tail, for a minute after a series of throttled probes. That series was one probe, and then two within eight.
By calculation, 0.5% of random `SlowDown` kept a reader with 50 probes a second in that mode for 45% of the time. With four, it is 0.1%.
Four was tried and reverted: among 2,000 ref listings a second at the quota, the push p99 was 612 to 5,210 ms with four (four runs), and 465 to 938 ms with two (three runs).
