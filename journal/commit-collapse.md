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

Five seconds of load on 10 instances, against 350 writes a second. Goodput is the acknowledged pushes over the time to the last one; [the plot](../docs/images/goodput.svg) shows it.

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

## What failed

- **Dropping the empty slots alone made the third row four times worse.** A slot that waits for its share looks like a dead combiner. At first
  every combiner outlasted a takeover, and every instance that had listed went on reading, so soon all ten read every manifest and listed four times per round trip.
  Letting only combiners read, and only the last one with a batch outlast a takeover, gave 28 s. Timeouts that follow throttling gave the rest.
- **Pacing in round trips.** Overload inflates the measured round trip, and on a real cluster slots came 2.4 s apart, also after the load had ended. The interval now has a limit of 300 ms.
- **A sample capped at three times the current mean.** After a pause, every request in flight tripled the estimate. The simulation found a follower that probed every 25 s.

## Considered and not built

- **Windows counted in batches, which only a drained queue advances.** It is exact, but it changes the state machine, repair and the upgrade, and a pusher would need the state and not only the head.
- **Serving the newest upload first when clients time out.** That keeps goodput under an overload that never ends, but starves the oldest pushes. Git itself has no timeout.
