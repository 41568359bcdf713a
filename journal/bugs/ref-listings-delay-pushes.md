# Ref listings on a throttled log delay some requests by seconds (partly open)

**Found by** the benchmark `watchers`. At 2,000 ref listings a second through 200 instances, some listings and pushes take 5-9 s in every run.

**Cause.** Admission control: in the time table, the slowest push waited for capacity for 91% of its time. The first syncs ask for twice the quota, so 40% of the reads are throttled for under a second.
The readers then limit their syncs, and the store stays below a third of its quota. But instances have limited their admissions by then, ten listings a second use those up, and the backlog drains at about one entry a second.

Release 0.5.0 had the same fault, with push p99s of 663, 4,710 and 956 ms. [Syncs 2 R apart](../syncs-per-slot.md) instead of 4 R probably made it regular, since more reads were throttled: 5,400 against 2,900 in one run each.

**Fix.** While the syncs of a log have a fixed rate, a fetch or listing adds no read of the log, and bypasses admission control. The model, once its listings waited for admission too, with a quota of 4,000:

| Variant | Push p99, R | Listing p99, R |
|---|--:|--:|
| Unchanged | 79 | 91 |
| Speculative reads continue after throttling: a wrong guess | 88 | 90 |
| Syncs 4 R apart | 68 | 89 |
| **Fetches bypass admission control** | **10.8** | **6.0** |

In three alternating runs of `watchers --throttle --duration 5s --streams 0`, the push p99 fell from 4,440-5,250 to 536-552 ms, and that of listings from 4,730-5,220 to 517-542.
The push p50 is 343-356 ms, against 273-286 in 0.5.0, whose pushes did not wait for the next sync.

**What remains** is a quota that even one sync in 2 R on each instance exceeds. The rest of this entry concerns that case.

**Tried.** `commitload` got a quota for that prefix. At the benchmark's size and S3's rate, the slowest push took 0.4 s, so the model lacks a part of the real load.
With 50 instances and 500 listings a second, it took 0.9 s at a quota of 700 reads a second, 27 s at 400, and 50 s at 200. That may be another cause of the same symptom.

**Failed attempts.** In the model, the syncs of 50 instances ask for more reads than the quota has. Slowest push in seconds, on two seeds; the limit is 5:

| Variant | Quota of 400 | Quota of 550 |
|---|---|---|
| Unchanged | 31, 29 | 21, 17 |
| The round-trip estimate omits retried requests | 36, 37 | 21, 24 |
| Narrow probes for 200 round trips after throttling, instead of 8 | 32, 26 | 16, 20 |
| One round of syncs at a time, instead of 8 | 24, 16 | 4.5, 11 |
| Deferred syncs wait 16 round trips, instead of 4 | 28, 28 | 3.6, 19 |
| Also on instances with a recent upload | 26, 27 | 2.8, 2.6 |
| And one round at a time | 18, 17 | 1.1, 1.3 |
| Every sync, also that of a push, waits 16 round trips | 9.3, 9.3 | 3.3, 2.8 |
| The same with 32 | 4.9, 7.3 | 5.1, 4.5 |

The inflated round-trip estimate was a wrong guess: it slows the syncs, which helps. No variant meets the limit. Those that come closest make listings, or all requests, wait up to 0.9 or 1.8 s for a minute after
any two throttled probes, also on a log that has room. One round at a time makes each sync wait for the preceding one. None was kept, or measured with real processes.

**Test.** `TestBriefThrottlingOfRefListingsDelaysNoRequestBySeconds`. `TestPushesBesideRefListingsOnAThrottledLogTakeUnderFiveSeconds` is an expected failure at the quota of 400.
