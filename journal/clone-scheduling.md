# Keeping CPU for pushes among clones

[One budget per instance](instance-budget.md) has since replaced the yield and the timed release.

## Problem

Clones must not take CPU from pushes. On 200 instances no instance is saturated, so the main job hides whether they
do. One instance with `GOMAXPROCS=1` and more clones than it can serve shows it: push p99 was 3-5 s, against a
floor of a few store round trips.

Go has no goroutine priorities. A push blocks many times, and each time it wakes it queues behind every runnable
clone. A clone to a fast client never blocks, so it runs for a whole 10 ms time slice. The delay per wake-up is
the number of running clones times their slice, and both factors can be cut.

## Options

`packlog-bench burst-clones --seed 1 --instances 1 --clones 2400 --pushes 100 --spread 8s --burst-delay 1s`, with
the variants side by side on a shared machine; two runs each, in ms.

| Running fetches | Yield after each 256 KiB | Admission held while writing | Push p99 | Depth-1 p99 | Full p99 |
|---:|---|---|---|---|---|
| 32 (first default) | no | up to 1 s | 4,590, 3,140 | 3,420, 2,779 | 5,053, 3,813 |
| 4 | no | up to 1 s | 2,342, 1,735 | 1,745, 1,624 | 6,749, 5,373 |
| **4** | **yes** | **up to 1 s** | **793, 511** | 948, 507 | 10,209, 6,972 |
| 2 | yes | up to 1 s | 726, 543 | 803, 466 | 10,945, 6,838 |
| 32 | yes | up to 250 ms | 3,447, 3,528 | 6,332, 6,568 | 15,427, 15,758 |
| 4 | yes | up to 250 ms | 2,128, 1,987 | 4,153, 3,725 | 12,031, 11,728 |

The limit alone halves push p99, and the yield divides it by three again. The delay moves to the full clones, and
the saturated instance spends 4-9% more CPU. The default is four fetches per core rather than two, because a cold
fetch keeps its admission while it waits for the store. A cached plan of at most 16 MiB needs no admission, so
depth-1 clones do not queue behind full ones.

## Two cores

`burst-clones --seed 1 --instances 1 --pushes 100 --spread 8s --burst-delay 1s`, the instance with `GOMAXPROCS=2`, one run each:

| Clones in 10 s | Server CPU, s | Push p50, ms | Push p99 | Depth-1 p99 | Full p99 |
|---:|---:|---:|---:|---:|---:|
| 10 | 1.1 | 248 | 336 | 272 | 342 |
| 2,000 | 12.2 | 258 | 386 | 374 | 425 |
| 4,000 | 18.2 | 293 | 415 | 477 | 1,182 |

With both cores 90% busy a push loses 79 ms at p99, and the delay goes to the full clones. A push never waits for a connection:
the store's client has no limit on them, and a read that someone waits for bypasses the queue of bulk loads.

A yield wakes an idle thread, so a response now yields only while as many are in progress as there are cores. Server CPU per depth-1
clone of 5 MB, one client, 300 requests per run: 6.03, 5.40, 6.39 ms before and 5.12, 5.32, 5.77 after. The table above has this rule.

## What failed

Admission is released after a bounded time of writing, or a slow client would block the queue. Lowering that time
to 250 ms looked harmless, but on a saturated instance every write is slow: slots were released early, more clones
started, and writes became slower still.

## Known limits

- If every client takes over a second to receive an uncached or large pack, one core starts only three such fetches
  of a repository per second. Raise `--max-fetches-per-core` for such clients. Releasing admission exactly while a
  fetch is blocked would fix this, but a write does not report whether it waited for the client or for the CPU.
- Negotiation and the shallow boundary are computed before admission, because protocol v2 allows no keepalive before
  the pack. They walk commits only, and cost little unless the request spans a long history.
