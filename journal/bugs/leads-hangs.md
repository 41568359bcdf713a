# Leads on hangs, capacity and unstable tests

**Found by** independent model tests of store faults, stress and assumptions, and by a model's review of the tests. Leads that were bugs have their own files.

| Lead | Result |
|---|---|
| A `POST` without a body misses HAProxy's retries | No longer, since [chunked bodies are buffered](haproxy-does-not-retry-chunked-push.md). A mock instance crashed on a restore without `Content-Length`, and the client got 200. |
| The shards of one repository count as four throttled repositories | No: `getKeyRepository` removes the shard, and a test of the upload queue throttles four shards. |
| MinIO keeps getting expired credentials after a failed renewal | [Its refusal invalidates them](minio-credential-expiry-fails-pushes.md), as `TestUnknownKeyIsRenewedOnlyIfItIsTemporary` shows. Not run on MinIO. |
| A stream's client that does not read delays the exit by 118 s | That is within `--drain-timeout`. Unchanged. |
| Kubernetes restarts an instance that waits for the store every 60 s | True by the two documents. The start-up probe of the example now waits for a day. Not run on Kubernetes. |
| Round-trip estimates include retries, and may explain [slow ref listings](ref-listings-delay-pushes.md) | No: without them, the slowest push of the model takes 36 s instead of 30 |
| A pause above 60 s ends the retry period of a store request | True by reading. The request fails as "unavailable", which is no wrong answer. Unchanged. |
| SSH, webhooks and event streams across an outage of the store | Nothing found in 45 s of resets, nor of silence. A push and a listing over SSH failed with "unavailable" after 11-30 s, and a stream ended after 11-21 s. All worked at once afterwards. An independent model test found every webhook delivered after outages. |
| After a reload, HAProxy counts every instance as up until its first check | True by its manual, and not run. A failed instance is then treated as if it had just failed. Unchanged. |
| A draining host that drops the packets for its closed port looks paused to the watchdog | True by reading, and not run. Its transfers then end after 15 s, as the manual says of an instance that does not answer. Unchanged. |
| Two pushes timed out when [a third of the machines failed](../../docs/scale.md#failures-and-many-repositories) | Not reproduced since [the watchdog](haproxy-fetch-waits-for-paused-instance.md); see below |

## A third of the instances fail

`mixed --affinity --instances 6 --scale 0.01 --shape small --agent-branches 2000 --push-rate 1500 --fleet-rate 500 --creation-rate 100 --merge-rate 0 --checkout-rate 100 --duration 180s --windows 9 --timeout 30s --failures pause,pause --failure-duration 40s --seed 1`,
one run each on a shared machine, with 3,784 pushes:

| HAProxy's file | Timeouts | Slowest push | Latest event |
|---|---|---:|---:|
| Of 0.4.0 | One fetch | 1.4 s | 41.5 s |
| Current | None | 17.3 s | 17.5 s |

Only the second run seems to have had a large push on a paused instance. The watchdog ended it, and its client's second attempt succeeded.

## Limits of capacity

Two known issues had no test. Both now have a model in virtual time, with real pushes and compaction, in which store requests stand for the work of one core. Each has a control that passes. [Attempts at a fix](compaction-falls-behind.md) failed.

| Expected failure | Result |
|---|---|
| `TestUnoptimizedBytesStayBoundedAboveTheSpeedOfARepack` | At three times the speed of a repack, 85% of the pushed bytes are unoptimized. With a fast repack, 32% are. |
| `TestPushLatencyStaysBoundedNearTheCPULimit` | Pushes that use 95% of the core take 0.2 s. With the merges of their packs, the latency grows from 1 s to 7 s in 18 s. The model omits the work per live pack. |

## Unstable tests

All runs were on a machine with a load average of twice its cores.

| Test | Result |
|---|---|
| `TestSlowCombinerIsReplacedInTimeOnEverySeed` | Each run was a new sample of a figure that is 5.8 to 9.7 on 60 seeds, against a limit of 10. Its seeds now replay in their own processes, and gave equal figures in 10 runs. |
| `TestEveryTriggerKeepsGoodputAndRecovers/serial_listings` | 40 seeds gave 5.5 to 6.8 against a limit of 10, and the other limits were as distant. Unchanged. |
| `TestHAProxyHidesFailedAttemptsFromTheClient` | Its instances fail checks by status, so it no longer has the check timeout of 550 ms, which load could exceed. |
| The tests of revocation, endless conflicts and the write limit of a key, and six of HAProxy with real instances | Four runs each on two shared cores passed. The push with endless conflicts took 34-38 s of its 60. Unchanged. |

**Cost.** None in the product. The two models take about 3 s.
