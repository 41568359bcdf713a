# Feedback on a slow store

## Problem

One run of `packlog-bench burst-clones` had a push p99 of 14.9 s and a mean store round trip of 1 s. The others took 0.4 s. Had the host stalled, or had packlog overloaded the store?

To find out, the store's process was stopped with SIGSTOP 0.3 s into the burst, or confined to one core. Single runs, on a shared machine:

| Store | Push p99, ms | GETs | LISTs | PUTs |
|---|---:|---:|---:|---:|
| Undisturbed | 525 | 26,100 | 2,170 | 456 |
| Stopped for 2 s | 5,365 | 37,100 | 4,340 | 1,017 |
| On one core | 11,863 | 40,400 | 6,050 | 1,286 |

## Cause

A slow store got nearly three times the listings and writes, which are its most expensive requests. They were [hedges](store-hedging.md). Their budget of one in ten holds only in the long run: each
instance starts with 16 for each of three kinds, so 200 instances may send 9,600. In a burst no instance has the 64 samples of listings or writes that would raise their delay above 150 ms.
The store executes a canceled copy anyway.

So a stall is the trigger, and hedges multiply its cost. The state is not self-sustaining: it ends when the budgets are spent.

## Change

A copy helps only if slowness is a property of one request. An instance now sends at most 3 hedges until some request, of any kind, is answered within the hedge delay.

`TestSlowStoreAddsFewRequests` of `commitload` gives the store one FIFO queue. A read takes 60 µs in it unless stated, and a listing or write five times as long.

| Model, before and after | Push p99, R | PUTs per push | LISTs per push | GETs per push |
|---|---|---|---|---|
| Stall of 0.5 s, or 9 R | 24.3, 18.8 | 1.8, 1.4 | 3.3, 2.6 | 30, 26 |
| Stall of 2 s, or 36 R | 69.2, 51.5 | 3.2, 1.5 | 9.5, 3.9 | 29, 20 |
| 250 µs per read: half the required capacity | 124, 49 | 4.2, 1.3 | 6.8, 2.3 | 44, 25 |
| 500 µs | 321, 128 | 5.1, 1.2 | 10.2, 2.9 | 44, 29 |

**Wrong guess.** That takeovers and probes were the feedback. With the gate alone, a burst on an overloaded store sends about as many requests as on a healthy one.

The real runs, repeated with the gate. Other work saturated the machine in all of them, so the counts are better evidence than the times.

| Store | Push p99, ms | GETs | LISTs | PUTs |
|---|---:|---:|---:|---:|
| Stopped for 2 s | 4,944 | 33,600 | 2,770 | 566 |
| On one core | 3,041 | 31,600 | 1,820 | 451 |

The original run left no trace, so its trigger is unknown. The run on one core resembled it: a mean round trip of 1.6 s.
