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

**Latency is not normal 5 s after the overload.** No push is refused, so 2,700 wait, and the spare quota drains about 105 a second. That takes about 27 s.
Admitting the newest request first would hide the backlog from later pushes, and starve the oldest. It was not built.

## Sweeps

A page of a sweep is claimed no earlier than its repository count divided by 250 a second after the previous claim, by the store's clock. That needs no new field or key.
The rate matches 250 creations a second. Sweeps of different intervals can overlap, but only instances that go on winning claims stay in an old one.

`sweeps --instances 60 --duration 35s --throttle-bucket`, one run on a shared machine: the push p99 was 444 ms with 35,000 due repositories, and 440 ms without.
Nothing was throttled, and about 2,300 repositories were collected. Without a rate, a similar run had a p99 of 6.5-9.2 s.

## What failed

- **An integral term alone oscillated.** In virtual time, goodput swung between 15% and 150% of the quota with a period of 10 s.
- **One unit per throttled attempt of a higher class** let fetches keep the quota. Each now takes a quarter of their balance.
- **A unit every 2 s for sweeps** left them a tenth of a saturated quota. It is now every 5 s.
- **Detecting futile limits within 6 s.** A store may throttle half of the requests at any rate, and admission then falls to one repository in 4 s for nothing. With a time constant
  of 4 s, the start of a real overload looked the same, and goodput fell from 58 to 26 a second. The constant is now 16 s, so such a fault delays new requests for about 25 s.

## Costs

One limit for all prefixes means that a repository which exhausts only its own prefix's quota can delay others on the same instance, once it causes a third of that instance's
reads to be throttled. Repositories then take turns. That case was not measured.
