# Commit strategies

## Problem

One slot costs at least one store round trip (R, about 55 ms). 300 pushes land on about 155 of 200 instances. If each
instance needs a slot of its own, the last push waits for at least 155 R, or 8.5 s, however well the race is managed.

## Options

All three are built over the same commit step, and `--commit-strategy` selects one.

| Strategy | A slot holds | After a lost race |
|---|---|---|
| `backoff` | one push | sleeps up to 0.1-5 s, syncs, tries again |
| `group` | all pushes that wait on the instance | syncs, tries again |
| `cooperative` | all announced pushes of all instances | follows the log, or becomes the combiner |

`packlog-bench burst --strategies cooperative,group,backoff`, seed 576949287: 200 instances, 100,028 objects, 1,050 refs,
30-80 ms per store request. One run at the tag `baseline`, on 32 cores that other work kept at a load of 45-120.

| Strategy | In 2 s: p50 / p99 ms | At once: p50 / p99 ms | PUT, LIST, GET per push (in 2 s) | $ per million |
|---|---:|---:|---|---:|
| `backoff` | 16,317 / 44,148 | 17,514 / 46,398 | 8.1, 4.1, 108 | 104 |
| `group` | 5,198 / 12,420 | 5,352 / 12,427 | 27.8, 0.9, 113 | 189 |
| **`cooperative`** | **474 / 627** | **850 / 1,010** | 1.3, 1.3, 26 | 24 |

## Choice

`cooperative`: its p99 is 19.8 and 12.3 times lower than that of `group`, and it is also the cheapest, because a lost race
is billed. `group` is near its floor of one slot per instance, so no tuning could rescue it. `backoff` is worse than
retrying at once would be: the log sits idle while the last pushers sleep.

`cooperative` costs nothing on a quiet repository, where it writes the slot directly as the others do. Its weak range is
about 2 pushes a second: see [commit-policy.md](commit-policy.md).
