# Why the commit path collapsed under overload

## Problem

On 25 machines, 1,000 pushes a second among 200 clones a second fell to 27 pushes a second after about 6 s, and stayed there. On one machine,
`burst --pushes 10000 --spread 0s --throttle --instances 50` made 9 PUTs per push, and 3,848 pushes timed out. `sustained` had hidden
it, because its closed loop bounds the queue.

## Cause

An upload can be decided in 16 slots, and slots were written at their own pace, whatever the length of the queue. Once a push
waited longer than 16 slots, it expired and was announced again, behind the newer ones. What had been spent on it was lost, and the
new announcement lengthened the wait of all others. That loop had three entrances:

1. **Manifest reads.** The combiner wrote a slot as soon as any manifest had arrived, or an empty one if none had.
2. **Throttled uploads.** The key, and so the window, was fixed before the first attempt. A PUT that backed off for seconds was expired when it was stored.
3. **Takeovers.** Each new combiner read the same manifests again, from the same quota.

`internal/dev/commitload` shows the loop in virtual time. Here each instance reads 200 manifests a second, and the load lasts 10 s:

| Offered per second | Former policy: seconds to drain, PUTs per push | With a window of 64 | Without empty slots |
|---:|---|---|---|
| 150 | 10.4, 1.14 | 10.3, 1.10 | 10.4, 1.14 |
| 250 | 20.1, 2.03 | 12.4, 1.06 | 24.7, 2.03 |
| 400 | 33.2, 3.06 | 24.8, 1.30 | 33.7, 3.01 |
| 1,000 | 65.5, 3.86 | 65.0, 2.37, and 1,861 timeouts | 21.8, 2.30 |

A quarter above capacity, goodput falls from 200 to 124 a second. The first guess was that the empty slots used up the windows. They
were the visible symptom, 8 of 9 slots in the real run, but a slot with three decisions ages the queue just as well, and without them
the loop remains. A longer window only moves the threshold. Virtual time did not reproduce the full depth of the real collapse: CPU is free
there, so new announcements do not also slow the combiner.

## Changes

| Entrance | Change |
|---|---|
| 1 | The [key holds the manifest](manifest-in-key.md), so a usual push needs no read. One listing yields 1,000 pushes. |
| 1 | For the other manifests, reads go oldest first, at most 256 at a time. A slot waits until it holds its share: unread uploads divided by the slots left in their window. A long queue gives fewer and larger slots. |
| 1 | At most 8 slots follow the start of the last completed listing of the whole window, and no slot is empty. |
| 2 | Once the store throttles, uploads wait in a queue with an additive-increase window, and get their key only when it is their turn. |
| 3 | Each takeover doubles the timeouts, and the last combiner that wrote a batch goes on working until another one writes a batch. A combiner whose reads are throttled lengthens the timeouts itself. |

Virtual time at a tenth of S3's rates, as seconds to drain and PUT attempts per push. The floor of the first three rows is 9 s.

| Scenario | Former policy | New policy, no queue | With the queue | With the rules for takeovers |
|---|---|---|---|---|
| 5 times the write quota | 18.4, 15.7 | 39.8, 7.8 | 10.8, 1.21 | 10.4, 1.24 |
| The same, and clients retry after 2 s | 13.1, 13.7 | 11.1, 11.1 | 14.3, 1.79 | 14.2, 1.87 |
| 5 times the read quota, manifests too large for keys | 12.9, 2.09 | 51.0, 1.04, and 43 timeouts | 54.9, 1.04 | 11.0, 1.03 |
| Clones use the read quota for 10 s | 22.9, 10.3 | 10.4, 1.12 | 11.2, 1.19 | 10.8, 1.19 |
| 31 s of load, 30 s of outage | 45.9, 12.7 | 52.0, 6.3 | 42.1, 1.55 | 40.2, 1.55 |

Pushes that arrive 2 to 5 s after the backlog of the first row has drained have a p99 of 7.3 R, which is normal for their rate.

Five seconds of load on 10 instances, against 350 writes a second. Goodput is the acknowledged pushes over the time to the last one; [the plot](images/goodput.svg) shows it.

| Offered per second | Former policy: goodput, PUT attempts per push | Now |
|---:|---|---|
| 100 | 94, 1.24 | 96, 1.48 |
| 200 | 189, 1.12 | 192, 1.22 |
| 350 | 330, 1.07 | 330, 1.13 |
| 700 | 238, 9.30 | 324, 1.20 |
| 1,050 | 178, 20.03 | 332, 1.17 |
| 1,400 | 153, 30.69 | 329, 1.17 |
| 1,750 | 141, 37.28 | 344, 1.14 |

The row with clones was measured with their reads at the priority of pushes. Once they back off first, as fetches now do, its p99 falls from 18-38 R to 5.6 R.

With 10,000 pushes at once, the store throttled nothing after 1.3 s, but an instance whose window had shrunk to a few requests went on draining its queue for seconds.
A window now grows faster once it exceeds its last throttled size by one. Runs of one seed differ here, because the pushes are simultaneous:

| Growth per success above that size | Runs | Median seconds to drain | Maximum |
|---|---:|---:|---:|
| 1/32, as below it | 80 | 4.3 | 6.7 |
| 1/8 | 40 | 4.0 | 5.0 |
| **1/4** | 80 | 4.0 | 4.6 |

At five times the write quota, PUT attempts per push go from 1.25 to 1.26, and the drain from 10.2 to 10.5 s. Five times the read quota drains in 10.5 s instead of 11.5.

## Every trigger at five times the load

`TestEveryTriggerKeepsGoodputAndRecovers` offers five times the store's rate for 3 s beside one trigger. It requires 80% of that rate as goodput, a
normal p99 from 5 s after the backlog's end, and less than 40 KiB of heap and stacks per push; the cases take 13-26 KiB. It and further seeds of the older cases found four more losses.

| Loss | Change | Before | After |
|---|---|---|---|
| With clients that time out, the head of the queue is the next to give up. Its PUT used the quota and was canceled. | A PUT that has its turn is not canceled | 12.3-15.0 s, 1.92 PUTs per push | 11.2-11.4 s, 1.26 |
| After an outage all waiting uploads got their keys at once, and expired while they were retried | At most 64 small uploads per instance and repository have a key and are not stored | 40.2-42.9 s, 1.70 | 39.1-41.2 s, 1.41 |
| While listings were slow, the combiner spent the window on slots of its own few uploads, and its overlapping listings queued behind each other | One such slot per listing, and one listing at a time once they take over twice the fastest | 43% of the rate in one of two seeds | 88-109% in five |
| An instance on a slow link kept a window of about two requests | The window grows fast after 1 s without throttling | its queue drained in 29-31 s | 23-24 s |

Goodput can exceed 100%, because the quota allows a burst of 1 s, and shards have their own. With a faulty instance it is measured up to the last push on
healthy ones.

**[Mostly solved later](bugs/slow-recovery-from-overload.md).** A listing of the whole window repeats the decided uploads. On a store that lists 2,500 keys a second in all, a ninth of MinIO's rate, a backlog
of 5,250 pushes keeps its goodput on average, with single seeds as low as 79%, but the p99 is still 40-71 R instead of 7 R five seconds after its end. At 5,000 keys a second it is normal by then. Listing the window half as often
made that worse, 23-152 R, because the slots that age those uploads wait for it.

## Real processes

`packlog-bench burst --pushes 20000 --instances 50 --timeout 60s --spread D`, one run each, on a dedicated machine with 32 virtual cores. No push failed.

| Offered per second | Goodput | p99, s | PUTs per push | Server CPU, s | Generator CPU, s | Mean MiB per instance |
|---:|---:|---:|---:|---:|---:|---:|
| 1,500 | 1,438 | 0.6 | 1.03 | 133 | 131 | 130 |
| 2,000 | 1,766 | 1.8 | 1.04 | 102 | 129 | 131 |
| 2,500 | 2,007 | 2.6 | 1.06 | 97 | 120 | 135 |
| 5,000 | 2,108 | 6.5 | 1.13 | 104 | 103 | 140 |
| 8,000 | 2,237 | 7.4 | 1.08 | 100 | 100 | 141 |
| 12,500 | 2,451 | 7.5 | 1.06 | 95 | 81 | 144 |

Goodput rises with the load, and the servers' work per push does not. The limit is the machine's CPU, of which the servers get 35-43%. An earlier
run at 12,500 a second had made 759, on a host with other work. Such a host gave 866 at 2,500 and 1,083 at 13,300, so that was the host and no collapse.

## What failed

- **Dropping the empty slots alone made the third row four times worse.** A slot that waits for its share looks like a dead combiner. At first
  every combiner outlasted a takeover, and every instance that had listed went on reading, so soon all ten read every manifest and listed four times per round trip.
  Letting only combiners read, and only the last one with a batch outlast a takeover, gave 28 s. Timeouts that follow throttling gave the rest.
- **Pacing in round trips.** Overload inflates the measured round trip, and on a real cluster slots came 2.4 s apart, also after the load had ended. The interval now has a limit of 300 ms.
- **A sample capped at three times the current mean.** After a pause, every request in flight tripled the estimate. The simulation found a follower that probed every 25 s.

## Considered and not built

- **Windows counted in batches, which only a drained queue advances.** It is exact, but it changes the state machine, repair and the upgrade, and a pusher would need the state and not only the head.
- **Serving the newest upload first when clients time out.** That keeps goodput under an overload that never ends, but starves the oldest pushes. Git itself has no timeout.

## Goodput of release 0.2.0

![Goodput against offered load, with real processes](images/goodput-processes.svg)

Each point is one run of `packlog-bench burst --pushes 20000 --instances 50 --timeout 60s --spread D` on 32 virtual cores, which also run the store and the clients. Their CPU is the limit.

![Goodput against offered load, with a throttled store](images/goodput.svg)

This plot is from `internal/dev/commitload`, in virtual time: 5 s of load on 10 instances, and a store that admits 350 uploads a second.
