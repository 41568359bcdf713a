# Latency recovers slowly when listings are at their capacity

**Found by** the overload tests in virtual time. On a store that lists 2,500 keys a second, p99 was 15-89 R five seconds after a backlog of 5,250 pushes, against 7 R without one.

**Cause.** Every fourth listing covered the whole window, with its thousands of decided uploads, and its hedges repeated them. That took 2-3 s, in which few slots were
written, and only slots expire those uploads. Nothing starved: on 8 seeds, p99 was 7-22 R after 10 s, and 7 R after 20 and 40 s.

**Fix.** For one window after a slot with a timeout extension, if it holds 400 decided uploads, listings are not hedged, and a listing of the window omits the expiries that the last one
covered. A combiner's first listing is whole, and so is one without a slot since the last, so a late upload never waits for slots that do not come.

| Variant | Seeds below 10 R after 5 s | Worst p99, R | Pushes a second in the backlog |
|---|---:|---:|---|
| Before | 0 of 16 | 84 | 261-429 |
| Only no hedges, while the extension lasts | 0 of 8 | 55 | 348-506 |
| Only shorter listings, while it lasts | 29 of 32 | 26 | 248-496 |
| Both | 54 of 64 | 22 | 395-614 |
| **Both, for a further window** | 60 of 64 | 18 | 395-614 |

**Still open.** Four seeds have 11-18 R after 5 s. Two of them, the worst included, were also run to 8 s, and then had 7 R.
Seeds do not replay exactly, and a later run had 35 R after 5 s.

**Tests.** `TestMedianSeedRecoversWithListingsAtTheirCapacity` and the scenario `backlogged_listings.txt`. `TestLatencyRecoversWithListingsAtTheirCapacity` is an intermittent expected failure over nine seeds, because a seed does not fix the scheduling: the worst one exceeded 10 R in 1 of 5 repetitions, and another once had 35 R.

**Cost.** In that period an upload that takes more than about six slots may expire and be announced again, and a slow listing has no hedge. At 600 pushes a second, the p99 of an
instance with 10 times the latency was 35-46 R against 35-37 before, and with 30 times 138-277 R against 231-357, on three seeds. All figures are from virtual time.
