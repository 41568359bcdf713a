# Instances with a slow path to the store

## Problem

In one run on separate machines, a tenth of the instances had store round trips of 670 ms, and the push p99 reached 17 s. That run could not show whether they also delayed pushes on other instances.
`--slow-instances 0.1` isolates that: the aim is a p99 on the healthy instances of at most 1.2 times that without slow ones.

A push makes three requests, each to a random instance, so 73% of the pushes are in the row `push, healthy instances`. That row also omits a push that waited for its agent's previous one on a slow instance.

## Measurements

`sustained --rates 200 --duration 30s --agents 2000 --windows 3 --seed N` at `34bed982`, with 200 instances on 32 otherwise idle cores, in alternation. Each cell lists seeds 1, 2 and 3. No push failed.

| | No slow instance | `--slow-instances 0.1` |
|---|---|---|
| Push p99 on healthy instances, ms | 449, 418, 407 | 425, 437, 425 |
| Push p99 of all, ms | the same | 6,360, 6,840, 6,350 |
| From the upload to the verdict on a slow instance, p50; p99, s | | 2.0, 1.9, 2.2; 6.6, 7.0, 6.9 |
| PUTs under `uploads/` by the last 20 instances | 628, 638, 624 | 1,093, 1,068, 1,107 |
| Live packs after the last window | 93, 92, 74 | 205, 201, 195 |
| Instances that wrote slots | 1 | 1 |

**Small pushes on healthy instances are not delayed.** The combiner was a healthy instance in every run.

## Causes

These counts come from one run each on a busy machine, with `--shape small`.

- **A slow instance takes its full share of the maintenance.** Of 50 instances, the 5 slow ones wrote 27 of the 262 uploads above 150 KB, which are outputs of pack merges, and 1 of the 9 packs. The log assigns a merge to the uploader of its last push.
  Those inputs stay live for longer, which is the probable cause of the doubled live packs.
- **A slow instance hardly ever reaches the head.** The log gains about 8 slots in one of its round trips. 2% of its GETs under `log/` found no key, against 43% on the healthy instances, and it sent 3.7 times as many listings of the log.
  The advertisement and the validation each had a p99 of about 3 s, which is five of its round trips.
- **A slow combiner loses its role at once.** With 30 instances and 100 pushes a second, we made the combiner slow. Another instance wrote the slots from 0.4 s later on.

## The design

Each slot states the median of its writer's last 15 small reads. An instance compares its own with that of each slot that it applies.

| Question | Choice | Rejected |
|---|---|---|
| What is the reference? | The log's writers, at the same time | A fixed limit, or the instance's own past: both remove instances when the whole store is slow. |
| When is it confirmed? | By a slot written 1.5 s later, and by reads that started after the first comparison | Any later slot: an idle log's slots precede a slowdown of the store. Any reads: the simulation's single pauses then made instances slow. |
| Is it the instance or a repository? | A probe of a key outside all repositories must be as slow | Reads of the logs alone: see below |
| How does the balancer learn it? | The body `slow` of `/storez`. HAProxy already treats any body but `ok` as draining, and fails open at half of the fleet, so no rule changed. | Status 503, which aborts the pushes in progress |
| How does it recover without traffic? | Each health check starts a probe of three reads, at most every 1.5 s, and the status expires after 5 minutes | A short expiry, which exposes clients again each time |
| Who runs its pack merges? | A flag in its upload passes them to another uploader of the slot, or else to the slot's writer | Declining alone: the takeover comes after 64 slots |
| Who builds its batch of API merges? | Its request sorts 3 s later in the queue, and it waits 1.5 s for another call | Waiting alone: the next call would wait for the oldest request |
| Who sweeps? | It joins in the last tenth of the interval, when others have usually claimed every page | Not joining: no other instance may run sweeps |
| The combiner's role | No change: the followers' timeout removes a combiner with 4 or 10 times the latency | |

In virtual time, a cold instance with 4, 10 and 30 times the latency was slow after 2.0, 2.9 and 4.4 s of traffic, before the rule on later reads. An API merge behind the request of a slow instance took 0.8 s, against 2.3 s.

**Starved of CPU.** One of 10 real instances was stopped for a share of each period, at 100 pushes a second, in one run each on a busy machine.

| Stopped for | Push p99 of all, ms | Reported |
|---|--:|---|
| 90 of 100 ms | 541 | no |
| 98 of 100 ms | 946 | no; [now](#faults-that-a-review-found) yes |
| 280 of 300 ms | 1,660 | after 2.9 s |

**On 32 idle cores,** `sustained --rates 200 --agents 2000 --instances 40 --shape small` with seeds 1-3. No push failed. Only seed 3 hashed the repository to a slow instance, so the other two show nothing about the detection.

| Routing; slow instances | Duration | Push p99, ms |
|---|--:|---|
| HAProxy; none | 15 s | 370, 370, 357 |
| HAProxy; a tenth | The first 10 s | 330, 330, **3,500** |
| | The second; the third | 386, 391, 403; 412, 398, 396 |
| Random; a tenth | 15 s | 4,520, 4,410, 4,340; on healthy instances 381, 381, 397 |

**With more slow instances,** one run behind HAProxy on a busy machine had 20 instances, of which 6 were slow, at 200 pushes a second. The p99 of its windows of 10 s was 5,270, 6,450 and 401 ms.
The requests that wait on a slow instance add keys to the repository's hash, which reach further slow instances: three were found in turn.

## Faults that a review found

Each has a test that failed first.

| Case | Before | Change |
|---|---|---|
| The prefix of some repositories is slow for all instances | Their reads set an instance's median, so a slot of any other repository made it slow. A balancer would pass that traffic, and the status, from instance to instance. | Only a probe starts the status. That adds one slow round trip to the detection. |
| Health checks every 10 s | One read per check never gave three recent samples, so a recovered instance stayed slow for 5 minutes | The first check after the recovery starts a whole probe |
| Only slow instances serve a repository, as in a distant region | Each declined all claimed jobs: takeovers of repacks, promotions and routing | The writer of the last slot never declines |
| Six slow instances get merge calls at once | Each ranked itself by a key that it had not stored, and so first: 14 uploads | It ranks by the stored key: 1 upload |
| An instance is stopped for 98 of 100 ms | The store works during the suspension, so a read of 50 ms took only 100. It was not reported. | Twice the lag of a timer counts as latency, if three in a row are 50 ms late. Slow after 6-7 pushes. |

Smaller lags do not count, so that an instance which is merely busy does not become slow sooner than before.

The request of a slow instance stays mergeable for 63 s instead of 60. The manual states no such limit, and no check of a withdrawn source or a revoked credential depends on it.

## What remains

- An instance needs about 4 s of traffic to find out. Behind HAProxy that happens when the hash first reaches it, at any time of a run, and again every 5 minutes.
- The only writer of a repository has nothing to compare with. Only the balancer could compare it with instances that share no log.
- Without a balancer that avoids them, 27% of the pushes meet a slow instance.
- A slow instance still refreshes the tree cache after its own updates of the default branch, and builds the merge queue's candidates after its own slots. No request waits for a refresh, and a build holds no claim: the writer of the next slot builds too.
- In a region whose instances are all slow, each batch of API merges starts 1.5 s late.
- We did not trace the additional PUTs in the first table. Hedges and expired windows are the candidates.
