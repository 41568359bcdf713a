# Two syncs per paced slot

## Problem

An advertisement must see a read that finds no slot, and that was sent after its arrival. An instance started such a sync every 1/8 R, so at high rates nearly every push had its own.
At 7,500 pushes a second, those reads alone exceed the 5,500 a second of the log's prefix.

## Decision

On a paced log, syncs start at least half of the slot's interval apart. A request still waits for one that starts after its arrival, so only its latency changes.

A throttled log had its own rule: syncs were 4 R apart, unless a push was in progress on the instance, which then expedited the waiting round. Now all syncs are 2 R apart there, and the scheduler has one interval and no exception.
In the model of [the open bug](bugs/ref-listings-delay-pushes.md), the p99 was 30 s with the old rule, 32 s with none, 27 s with 2 R and 22 s with 4 R. None fixes it, and 4 R would delay a push by up to 220 ms.

## Results

`commitload` with 7,500 pushes a second on 200 instances, in seconds 2-4 of one run each. Slots are 180 ms apart.

| Profile | Syncs | Reads of the log a second: found, absent, evidence | Sum | Push p50 | p99 |
|---|---|---|--:|--:|--:|
| `aws` | Every 1/8 R | 1,230, 7,610, 0 | 8,840 | 328 | 456 |
| | **Two per slot** | 1,190, 2,310, 0 | **3,500** | 369 | 507 |
| `generic` | Every 1/8 R | 1,830, 7,550, 4,720 | 14,100 | 334 | 476 |
| | **Two per slot** | 1,660, 2,300, 4,380 | 8,340 | 385 | 544 |
| | That, and evidence is read only when a slot is applied | 1,700, 2,320, 2,660 | 6,670 | 415 | 558 |

At 1,000 pushes a second, an instance rarely has two syncs per slot: with the last row's evidence, the reads stayed at 3,630, and the p99 went from 486 to 494.
A prototype with one sync per slot had 2,300 reads a second, for 15 ms more than with two.

With real processes, `sustained --instances 40 --shape small --rates 1500 --duration 8s` has the same rate per instance, and the profile `aws`. In three runs each, before and after all changes of that day,
the p99 went from 537-559 to 561-574 ms, and the p50 from 393-414 to 422-427. All GETs per push, those of objects included, fell from 4.6-4.7 to 4.0-4.1.

## What remains

- **Stores that may lose writes** still exceed S3's rate at the peak, but S3 is not one of them. The last row was rejected: it adds 30 ms to the median, and stays above that rate, because a sync that finds no new slot must read the last one again.
- **On 1,000 instances** one read of each slot and one that finds none are already 11,000 a second. Route a repository to at most 300 instances; more need slots under several prefixes.
