# Retrying a push when its instance fails

## Problem

A push on a paused instance waited for the whole pause, and one on an instance that was cut off from the store failed after 15 s. The balancer was
forbidden to retry. [Idempotency keys](idempotency-keys.md) make a copy harmless. What remained was when to send one.

## What triggers a retry

Only the last option was built. The others were ruled out on paper.

| Option | Verdict |
|---|---|
| A response timeout of about 1 s | It cannot tell a failed instance from a long queue. Under overload every push would be sent four times. In HAProxy 2.6 the same timeout also limits the gap between keepalives. |
| The instance fails its own requests when it loses the store | Does nothing for a pause. |
| A failed health check aborts the instance's requests, and those are retried | Chosen. A push that is only slow is repeated once, after 20 s. |

HAProxy does not retry a stream that `shutdown-sessions` ends. So a small write passes through HAProxy twice, and the outer pass sees the
inner abort as an empty response.

## Three defects of the first configuration

Its first two runs were at a load average of 200-300. With 200 instances, p99 was 7.3 s and the maximum 38 s, and checks failed 289 times for
30 faults. With `--instances 20 --shape small --pushes 100`, one push took 33.6 s and one advertisement was truncated.

**The second attempt was never aborted.** The wrong guess was that flapping checks used up the retries, and that `fall 2` would help. The request
log showed otherwise. The outer backend had a second server without aborts, which `option redispatch -1` was to reserve for the last attempt, but
HAProxy sent the first retry there. In six small runs, all eight attempts above 10 s had taken that path, and had waited 15-35 s for the store.
Now the request's age selects the path: an attempt that starts within 15 s can be aborted. Ten retries replace three, since an overloaded
fleet needed five. The cost is that a request which crashes its instance reaches eleven. Status 503 from an instance has three retries of its own.

| Six small runs, equal seeds, shared machine | Failed pushes | Runs with a push above 30 s | Slowest push |
|---|---:|---:|---:|
| First configuration | 4 | 4 | 36.4 s |
| Path by age, and buffered responses | 0 | 0 | 1.6 s |

**An abort truncated a response that had started,** such as an advertisement, or a push after its first keepalive.

| Option | Verdict |
|---|---|
| `fall 2` | Not built. It adds 0.7 s to every detection, and only makes the loss rarer. |
| A timeout of 4.5 s, before the first keepalive | Not built. It repeats every push that is queued for that long, and does nothing for advertisements. |
| `wait-for-body` in the inner pass, and 502 for an incomplete body | Chosen. It ends after 15 s, because the client gets no keepalive meanwhile. |

An abort can still truncate an advertisement that exceeds the buffer, or a chunked one for a fetch.

**An aborted instance answered.** HAProxy aborts by closing its side of the connection. The instance canceled the push and reported an unknown outcome,
which HAProxy could still read and forward. That takes a healthy instance that misses a check, so it appeared only under overload: 1,000 pushes
in 2 s to 60 instances on two cores (`taskset -c 0,1`, `--instance-share 0 --cut-off-share 0`), where 22 pushes failed. An instance now sends
nothing to a canceled request with a key. Two more runs had 796 and 94 aborts, and no failure.

The first tests had missed all three. They held back the reply to the slot's write, but the instance read the slot and answered within 0.1 s,
often before the fault. They now hold that read too, and require that the push is in flight.

## Knowing that the store is unreachable

| Option | Cost for 200 idle instances | Verdict |
|---|---:|---|
| A GET every 400 ms | $518 a month | Over half of the whole bill for 4 million repositories. |
| Only watch the instance's own requests | 0 | An idle instance would claim to be well, and one that the balancer has removed would never learn that it is back. |
| Watch them, and send a GET when the last answer is older than the caller allows | $7 a month at 30 s | Chosen. A waiting request shortens the allowed age to 150 ms. |

The monitor sits below retries and hedging, and counts a throttled request as an answer. Above them, a throttled bucket would look like an outage.
A check sends up to three GETs in its 500 ms, so that one slow answer does not remove an instance.

## Measured

`packlog-bench burst-faults --haproxy`, alternating runs on a dedicated machine with 32 virtual cores. R is 62-65 ms.

| Configuration | p99, ms | Maximum, ms | Failed pushes |
|---|---|---|---|
| First | 1,299; 1,013; 1,195 | 3,062; 32,063; 31,469 | 1; 0; 0 |
| Current | 1,177; 1,125; 2,043 | 1,324; 1,550; 2,197 | 0; 0; 0 |

The p99 of 300 pushes hid the defect, which hit one push in each run.

Six more runs of the current configuration had a p99 of 1,084, 1,221, 1,263, 1,314, 2,325 and **2,712** ms, and no failure. So one of nine
runs misses the target of 2.5 s. In the three runs above 2 s, the median was 1.0-1.7 s instead of 0.4 s, and the slowest attempts were not aborted:
they waited on healthy instances. Contention for the host's cores was a wrong guess, since the slowest run had the least.
The cause is not confirmed, and three runs with the slowest one's seed had 1,183-1,379 ms. The likely one is `Mark.TimeoutExtension`: each takeover
doubles it, starting at 8 R, and the workload fails three combiners in 1 s. A combiner that fails right after its takeover then stalls every push for 0.7, 1.2 or 2.2 s.

With [extensions of 1, 3 and 9 R](takeover-timing.md), ten runs had a p99 of 1,164, 1,165, 1,176, 1,183, 1,197, 1,240, 1,247, 1,299, 1,352 and 1,424 ms,
a median of at most 0.53 s, and no failure. In virtual time, three combiners that crash in sequence now cost 20 R, or 1.1 s.

The 76 aborted attempts of the current configuration had lasted a median of 0.54 s, and 73 of them less than 1 s. That includes their time before
the fault. The floor for a push that meets one fault is its usual 0.4 s, plus up to 0.2 s until the next check and 0.5 s for that check: 1.1 s.
