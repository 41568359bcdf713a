# When to replace a combiner

## Problem

Each fault case of `internal/dev/commitload` had been tuned on one seed. Over 16 seeds, eight of their figures passed the limit. And three of nine
runs of `burst-faults --haproxy` took 2.0-2.7 s instead of 1.2 s. A listing of the slots of the worst seeds showed the causes below.

## Floor

From the last slot of a crashed combiner: 3 R of silence, 1 R for the probe that proves it, 1 R for the takeover, 1 R for the listing, and
1.3 R to write and read the batch. The uploads that it left are up to 2 R older than that slot, so the p99 cannot be much below 8 R.

## Changes

Figures are from virtual time, as the range over 12 to 40 seeds. The changes of one row were measured together.

| Cause | Change | Case | Before | After |
|---|---|---|---|---|
| A follower waited 4 R after its upload, which only a combiner that rarely lists needs | 2.25 R plus the stated listing interval | Crash, p99 | 8.4-10.0 R | 6.2-8.8 R |
| Each late slot of a slow combiner restarted the timeout, and a challenger that lost to it waited again | The timeout counts from when the slot was due | 10 times slower, p99 | 8.3-11.6 R | 6.1-9.9 R |
| After such a loss, race and listing followed in sequence | The loser writes and lists at once | The same | 6.1-9.9 R | 5.8-8.9 R |
| Takeovers extended the timeouts by 8, 16 and 32 R, even if their winners had only crashed | By 1, 3 and 9 R | `burst-faults --haproxy`, p99, real processes | 1.08-2.71 s in 9 runs | 1.16-1.42 s in 10 runs |
| The same | The same | Three crashes in sequence, p99 | 38-45 R | 18-21 R |
| Contenders that waited for manifests wrote no slot, so all of them read the same ones. Those reads also inflated the combiner's round trip, so it halved an extension that the followers needed. | A combiner claims its role with a slot at once, and outlasts every takeover. Manifest reads are not samples. | Reads take 0.5 s: p99; reads per push | 17-31 R; 2.0-8.0 | 15-19 R; 2.3-4.1 |
| The same, and a listing in 16 ranges used the read quota | One range while throttled | 5 times the read quota, drain | 10.6-16.3 s | 9.7-11.8 s |
| A new combiner sent six long listings at once | One, and one more for each that completes | Serial keys at once: p99; keys per push | 5.6-10.4 R; 34-62 | 5.5-7.8 R; 23-30 |
| Hedges doubled a queue of rankings, and of listings that overlap anyway | Neither is hedged | Serial listings, p99 | 8.8-30.8 R, median 16 | 4.4-26.2 R, median 9 |
| Followers granted a paced combiner twice its interval. The first paced listings missed uploads on older unpaced slots, and a successor read its first listing page by page. | 1.5 times; 8 slots in those listings; the successor lists each expiry at once, and waits for all | Crash while pacing, p99 | 13.1-18.9 R | 11.6-13.6 R |
| Cold followers took a round trip of 2 ms for 25 ms, and waited for a combiner that had left | It stays for at least 100 ms | 2 ms store, p99 | 0.35-1.99 R | 0.35-0.38 R |
| The hedge of a slot write got 412 from the first attempt, and canceled it | It waits one more hedge delay for that reply | 300 ms store, p99 | 24.2-29.2 R | 23.8-26.4 R |

Over 200 seeds, "10 times slower" has a median of 7.1 R, and its two worst runs take 9.1 and 9.9 R. That is the narrowest margin: in the
worst, the late slot still came before the takeover.

The slower start of listings has a price: with listings of 300 ms and all else at 2 ms, the p99 rose from 6.0 to about 8 R.

A combiner that is paced and ten times slower has two outcomes: about 8 R if the first takeover wins, and 12-13 R if its late slot does.
Paced slots give the followers up to 4 R more, which a combiner with thousands of decisions per slot needs.

## What failed

- **Letting the winner of a takeover claim its role with a batch too.** It deposed a combiner whose manifest reads were about to end: 25 R in 2 of 12 seeds.
- **Letting the followers with the oldest uploads list beside their first takeover.** Over 50 seeds, the worst slow combiner went from 8.9 to 8.5 R, but serial listings from 26 to 33 R.
- **Judging lateness by the slot's timestamp** was ruled out on paper. A follower whose clock is 200 ms ahead would challenge every slot.
