# Running on separate machines

## Why

On one machine, bandwidth is free, no packet is lost, and all processes share one clock. 200 instances on 25 machines test what that
hides. [docs/scale.md](../docs/scale.md) has the setup and the current figures.

## What one machine hid

| Finding | Result |
|---|---|
| A saturated link failed 286 of 2,300 operations | Fixed: [congested-store.md](congested-store.md) |
| A wrong clock would have failed every store request | Fixed: [clock-skew.md](clock-skew.md) |
| The checker's search timed out with 400 clients | Fixed: [history-checker.md](history-checker.md) |
| The benchmark waited 30 s for "idle" instances, because scraping 200 of them costs more CPU than its threshold | It waits only for the store's writes to end |
| `sustained` reads 267 KB and writes 66 KB in the store per push | Open; see below |

## The roofline is the store's link

A plain HTTP download ran at 70 MB/s between two machines, at 75 MB/s with four connections, and at about 300 MB/s from one machine to 25.
The limit is per pair, so the first layout, with the proxy on a machine of its own, put all store traffic through one tunnel. The proxy
moved to the store's machine:

| `burst`, p99 | Proxy on its own machine | Proxy beside the store |
|---|---:|---:|
| In 2 s | 1,112 ms (R 93 ms) | 618 ms (R 57 ms) |
| At once | 895 ms (R 66 ms) | 1,050 ms (R 171 ms) |

That is not the layout's gain alone: the build was newer, and only the second run settled its repository first. The slow answers in the
last cell came again in a second run (R 138 ms) and were not explained; the store's CPU and link were below their limits on average over each second, and the same burst on a 3.6 MB
repository had R 60 ms and p99 626 ms.

`sustained` reached 717 pushes/s, about half of one machine's figure. The instances' machines were 25% busy and the store's 81%, sending
199 MB/s. At 267 KB per push, 300 MB/s allows about 1,100 pushes/s, so the target of 1,200 is out of this link's reach. A push itself has a few KB:
the rest is presumably 200 instances each reading the merged packs and the log, which was not broken down. A cloud store spreads that over many
machines, but it is the first thing to reduce for a store with one link.

## Clones scale with the machines

From 5 to 25 machines, throughput grew 3.9 times, from 470 to 1,827 depth-1 clones a second. With 12 generators, 25 machines served hardly more
than 15 (1,338 against 1,236). The link counters showed each generator receiving 300 to 480 MB/s while the instances' machines had spare
capacity; 24 generators removed that limit. Without the counters this would have passed for a limit of the product.

## Faults

No fault needed a change beyond the clock. A paused, destroyed or cut-off machine holds nothing that the others wait for, and p99 during the
faults was at most 1.7 s, as in the same run's last, fault-free 30 s. Latency drifted up in that run, from 0.9 s to 1.7 s; the store's machine was
near its limit.

MinIO kept every acknowledged write across two power cuts, but one node of it does not carry 200 instances that contend and sweep every 10 s. Its
listings timed out for long periods in which its CPU was idle. The cause was not found.
