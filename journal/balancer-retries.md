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
| A failed health check aborts the instance's requests, and those are retried | Chosen. A push on a healthy instance is never repeated, however slow it is. |

HAProxy does not retry a stream that `shutdown-sessions` ends. So a small write passes through HAProxy twice, and the outer pass sees the
inner abort as an empty response. The last attempt takes a path without aborts, so flapping checks cannot use up a push's retries.

The cost: a push that has already had a keepalive cannot be retried, and is cut if its instance misses one check or closes its
listener while draining. Clones and large pushes are therefore kept out of the backend that aborts.

## Knowing that the store is unreachable

| Option | Cost for 200 idle instances | Verdict |
|---|---:|---|
| A GET every 400 ms | $518 a month | Over half of the whole bill for 4 million repositories. |
| Only watch the instance's own requests | 0 | An idle instance would claim to be well, and one that the balancer has removed would never learn that it is back. |
| Watch them, and send a GET when the last answer is older than the caller allows | $7 a month at 30 s | Chosen. A waiting request shortens the allowed age to 150 ms. |

The monitor sits below retries and hedging, and counts a throttled request as an answer. Above them, a throttled bucket would look like an outage.
A check sends up to three GETs in its 500 ms, so that one slow answer does not remove an instance.

## Measured

One run of `burst-faults --haproxy` on 32 cores at a load average of 290, where R was 349 ms: checks failed 289 times for 30 real faults, and all
300 pushes got `ok` without a client retry. Its p99 of 7.3 s and maximum of 38 s describe that machine, not a quiet one.
