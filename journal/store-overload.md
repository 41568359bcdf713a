# Overload of the store's request quota

## Problem

S3 starts with one quota for the whole bucket. Throttling state was per prefix, and retries started at 10 ms without a budget. So 30 busy repositories
each backed off alone, four of five attempts were throttled, and new advertisements took the quota from pushes that had already uploaded.

## Options

`busy --instances 50 --shape small --seed 1 --throttle-bucket --rates 30,150,30,30 --duration 10s`, with the proxy built for a quarter of S3's rates.
That quota admits about 45 pushes a second. One run each, on a shared machine.

| Option | Reads per push | Lowest goodput in 5 s | Mean from upload to verdict | Server CPU |
|---|---:|---:|---:|---:|
| Backoff and an even delay per prefix | 143 | 17.6/s | 8.9 s | 193 s |
| One budget of throttled attempts per instance | 43 | 16.6/s | 7.7 s | 92 s |
| And new requests wait while that instance has a queue | 45 | 16.8/s | 7.2 s | 107 s |
| Instead, their rate follows the throttled share, by an integral term | 46 | 39.2/s | 0.45 s | 107 s |
| **By a proportional and a slow integral term** | 41 | 43.8/s | 0.33 s | 74 s |

**The budget.** A throttled attempt costs one unit, an answer earns a fraction, and time earns a little. Once the balance is spent, an attempt holds a unit while it is in
flight. So one number is both the retry budget and the concurrency limit. It can be less than one, which matters: 200 instances have 1.5 concurrent reads each.
The fraction sets the throttled share at which a class yields, and all instances observe the same share.

**Admission.** We expected the budget to restore the goodput, and it only removed the waste. The quota was still spread over thousands of unfinished pushes.
An instance's own queue is no signal, because the push that follows its advertisement goes to another instance. The throttled share is.

## Results

200 instances on a dedicated machine of 32 cores, three alternating runs. "Old" is `04868835`. "New" also has that period's changes to the log, which need fewer reads.

| Workload | Old | New |
|---|---|---|
| `busy --shape small --throttle-bucket --rates 100,750,100,100,100,100,100 --duration 5s --windows 1`: lowest goodput | 71, 54, 68/s | 193, 186, 184/s; the highest is 217 |
| The same: reads per push; server CPU | 148-151; 489-569 s | 36-39; 168-192 s |
| The same: p50; p99 | 14-16; 34-39 s | 4.4-5.7; 22-23 s |

With one queue in order of arrival, 2,700 pushes waited after that overload, and delayed all others for about 27 s.

## The backlog

New requests and the backlog now have separate rates. The backlog's grows by an eighth in each half second without throttling, and pauses at the first throttled read.
An eighth of the admissions is guaranteed to it. The workload is the one above, by the start of the push. One run each, on a shared machine; the first had 10 s of overload.

| Option | p50 / p99 in s, 5-10 s after the overload | 10-15 s | 15-20 s |
|---|---|---|---|
| Two rates | 0.57 / 31 | 0.68 / 26 | 0.45 / 22 |
| A token per request, not per repository; the limit ends below its target share | 0.35 / 22 | 0.37 / 0.80 | 0.38 / 0.72 |

So the median is normal after 5 s, and the p99 is not. In the second run it rose to 5.6 s again after 20 s, and the goodput was 148 and 169 a second in the first two windows, against 235.
One cause was that a deferred request joined its repository's old entry. It now gets its own, and the oldest and the newest entry take turns. That change was tested only in virtual time.

## Throttling that ignores the load

Any fixed target share has a range of faults just above it that hold the rate at its minimum: it was 33-37%. So the target now lies an eighth above a *baseline*, the
lowest share of three samples that the limit did not lower. In virtual time, one instance at 20 pushes a second admits all new ones again after 10 s at 35%, and after 15-20 s
at 45% and 50%. At 2 a second it takes up to 45 s, for lack of samples.

- **A baseline alone ratcheted up in a long overload:** goodput fell from 50 to 7-10 a second within 35 s. Now a read that waits 0.5 s for its permit resets it (lowest window: 35),
  and a sample well below the target blocks its rise for 30 s (46).
- **Counting queued reads as throttled** kept that goodput too, but admitted a tenth of the pushes at 50% of random throttling.
- **A budget that is neutral at 50%** made reads queue at that share, with a p99 of 7-15 s. It is neutral at 60% now: 4-6 s.

## Sweeps

A page of a sweep is claimed no earlier than its repository count divided by `--sweep-rate` after the previous claim, by the store's clock. That needs no new field or key.
The default matches 250 creations a second. Sweeps of different intervals can overlap, but only instances that go on winning claims stay in an old one.

`sweeps --instances 60 --duration 35s --throttle-bucket`, one run on a shared machine: the push p99 was 444 ms with 35,000 due repositories, and 440 ms without.
Nothing was throttled, and about 2,300 repositories were collected. Without a rate, a similar run had a p99 of 6.5-9.2 s.

## What failed

- **An integral term alone oscillated.** In virtual time, goodput swung between 15% and 150% of the quota with a period of 10 s.
- **One unit per throttled attempt of a higher class** let fetches keep the quota. Each now takes a quarter of their balance.
- **A unit every 2 s for sweeps** left them a tenth of a saturated quota. With 5 s that still happened in rare runs. Their limit now falls by a quarter per throttled attempt, and gains a unit every 3 s.
- **Detecting futile limits within 6 s.** A store may throttle half of the requests at any rate, and admission then falls to one repository in 4 s for nothing. With a time constant
  of 4 s, the start of a real overload looked the same, and goodput fell from 58 to 26 a second.

## Costs

While fewer than four repositories have been throttled on an instance, the limits spare the others. So an overload of the bucket admits up to three more repositories per instance.
The queue of uploads is still one for all repositories. The oldest request of a backlog waits longer than in one queue: 38 s against about 27.

## The backlog against one queue

Three alternating runs each on a quiet machine, with 750 pushes a second from second 5 to 10 and 100 otherwise. No push failed. The commits differ in other changes too.

| | One queue (ff83f43b) | New requests first (0d3ae008) |
|---|---:|---:|
| Goodput in seconds 10-15 | 219, 192, 209 | 112, 116, 112 |
| p99 of pushes that start in seconds 15-20, s | 19.6, 19.6, 17.6 | 0.64, 0.82, 0.61 |
| The same for seconds 25-30 | 11.5, 12.1, 10.2 | 8.2, 0.78, 8.5 |
| p50 of all pushes, s | 5.6, 5.8, 5.2 | 1.8, 1.6, 1.7 |
| p99 of all pushes, s | 23.6, 22.9, 21.2 | 33.8, 33.9, 33.8 |

Neither the lower goodput nor the second rise of the p99 is explained.
