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

The same workload has 750 pushes a second from second 5 to 10, and 100 otherwise. Three runs each on a quiet machine; the last two columns alternated. No push failed.

| | One queue (ff83f43b) | The backlog has its own rate (2e547ddc) | **One rate for both** |
|---|---:|---:|---:|
| Goodput in seconds 10-15 | 219, 192, 209 | 130, 126, 120 | 167, 174, 172 |
| p99 of pushes that start in seconds 10-15, s | | 25.6, 18.9, 24.8 | 11.9, 10.7, 12.0 |
| The same for seconds 15-20 | 19.6, 19.6, 17.6 | 0.66, 0.60, 0.71 | 0.93, 0.82, 1.67 |
| The same for seconds 25-30 | 11.5, 12.1, 10.2 | 3.70, 1.35, 0.80 | 0.92, 0.74, 0.76 |
| p50 of all pushes, s | 5.6, 5.8, 5.2 | 2.2, 1.5, 1.7 | 1.6, 1.1, 1.2 |
| p99 of all pushes, s | 23.6, 22.9, 21.2 | 32.9, 31.7, 33.6 | 30.5, 33.3, 32.1 |

- **Its own rate** started at an eighth of the new requests, which explains a goodput of 112 in earlier runs. It then grew exponentially on all instances at once,
  exceeded the quota, and limited new requests again: their p99 rose a second time, to 8.5 s in two earlier runs.
- **One rate.** The backlog gets the integral term, scaled from 1 without throttling to an eighth at a throttled share of 12%. Below that share,
  new requests get at least 2 admissions a second, because one of 200 instances has too few reads for an estimate.
- **The p99 of all pushes is the price of serving new ones first.** The backlog needs 25 s of spare quota in any order.

We chose among the following in `pushModel` of `admission_test.go`, in virtual time. With 200 instances, it reproduced both faults of the separate rate.

| Option | Result with 200 instances and a quota of 210 pushes a second |
|---|---|
| New requests are charged to the backlog's tokens | Goodput 115-137 after the overload, while that debt is repaid |
| No limit for new requests below 12% | Goodput 207-230; but 20 busier instances fell to 79% of the quota |
| The oldest request first | p99 of all pushes 23-24 s, against 26; but 25 s, against 6-9 s, for those that start just after the overload |

## Throttling that ignores the load

A store may throttle a share of the requests at any rate. Any fixed target share then holds the admissions at their minimum.

| Option | Result in the model |
|---|---|
| Stop limiting above a lasting share of 37% | Shares of 33-37% held the minimum rate |
| Learn a baseline share, and aim an eighth above it | With 200 instances, some learned a baseline in every overload of 15 s or more. Their rate then grew a hundredfold and sustained the overload: goodput 125-190 for over 25 s after it, and some reads failed. |
| Admit all new requests after 10 s in which 7 of 8 were deferred in vain, until a read queues | An instance with 1 or 2 pushes a second never deferred that many, and admitted 0.5. And a 70 s overload had windows of 126. |
| **The same after 15 s in which the answered reads had fallen: a quota keeps them constant** | Goodput 196-231 during overloads of 3 times for 70 s and 7 times for 15 s, and 156-192 in the 5 s after. Shares of 30-50% are accepted after 15-85 s. |

A mistake of a few instances is cheap, because the backlog then gets no more than the new requests. At a random share of 25%, an instance with 2 pushes a second can still settle at 0.7, because the rate neither falls nor rises.
Alternating the target between 25% and 12% every 30 s fixed that share, but 32 of 100 runs then stalled at a share of 20%. It was not kept.
Three times the integral gain after 15 s of backlog moves no equilibrium. A share of 30% is then accepted within 65 s, not 85, and 11 of 12 runs at 25% waited at most 5 minutes. The other waited 72.
With 500 instances, each has fewer than 13 answered reads a second, so an overload looks futile: goodput fell to 126, and 3,356 reads failed, in one run.

A budget that was neutral at 50% made reads queue at that share, with a p99 of 7-15 s. It is neutral at 60% now: 4-6 s.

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
