# The policy of cooperative batching

This entry describes the first policy and its test table. [commit-redesign.md](commit-redesign.md) replaced both.

The protocol is safe under any timing, so who writes when is free to tune. This entry records that tuning.

## Method

`PACKLOG_TEST_LATENCY_TABLE=1 go test -run PrintCommit -v ./internal/repository/repolog` runs the real log code on 200 instances in
virtual time, with 30-80 ms per request. A push is a sync on one random instance and a submit on another. CPU is free and
validation reads nothing, so the figures are the protocol's alone. Each cell is the median of 9 or 11 runs, in R = 55 ms.
Runs differ by about 0.5 R at p99, and by 1 R for "at once".

## Roofline

| Stage of a push in a burst | Mean R |
|---|---:|
| Advertisement on a stale instance: listing, then the slowest of about 5 reads | 2.3 |
| The pushing instance learns the head | 1 |
| The upload takes effect | 0.5 |
| The combiner's next listing, and its reply | 0.7 |
| It reads the manifest | 1 |
| It waits for its slot in flight, then writes | 1 |
| The pusher's next probe, and its reply | 1 |
| **Sum** | **7.5** |

The measured median is 7.1 R, as some instances are not stale. Eight stages of 30-80 ms put p99 about 2.7 R above it. A
trace of the slowest pushes showed them spread over the whole burst: the tail is the sum of stages, not the election.

## Changes, each against the row above

| Change | At once p99 | 300 in 2 s p50 / p99 | Combiner crash p99 | 10/s p99 | $ per million at 0.2 / 2 / 10 per s / burst |
|---|---:|---:|---:|---:|---|
| First version | 9.4 | 8.1 / 10.7 | 15.8 | 10.6 | 34 / 64 / 49 / 24 |
| Upload once the listing names the head | 8.4 | 7.2 / 10.3 | 16.1 | 9.2 | 31 / 69 / 46 / 21 |
| List every 1/3 to 1 R by arrival rate, not every 1/2 R | 9.4 | 7.1 / 10.2 | 15.6 | 9.6 | 28 / 48 / 38 / 21 |
| Do not combine if nobody else waits | 8.6 | 7.1 / 10.2 | 15.4 | 9.6 | 25 / 36 / 38 / 21 |
| Time out by probes; list again after a direct slot | 9.5 | 7.2 / 10.1 | 14.8 | 9.9 | 25 / 35 / 37 / 22 |
| A busy instance lists beside its direct write | 7.8 (80 runs; 9.1 before) | | | | |

## The steady middle rate

At 10 pushes a second, a state is 2-5 R old by the time of the direct write, so that write nearly always loses. On paper
a retry costs 2.3 R and still loses 45% of the time: 6 attempts at p99. Instead the combiner *lingers* for 10 R and marks
its slots, and pushers that see the mark just follow. A gap that long has a chance of 0.4% at this rate, so one combiner serves the whole
period, at one listing per round trip. The price is at 2 pushes a second, where it often lingers in vain: $35 per million.

## What failed

- **Overlapping follower probes** at first cost 33 GETs per push instead of 21, for 0.5 R, because each was a whole sync round.
  They came back in a cheaper form: see below.
- **"Do not combine if alone" at first made the worst run 15.9 R** at 10 pushes a second. The others deferred to the
  first in the listing, which then wrote directly and left. Now the next three ranks list again when a direct slot appears.
- **An instance with a steady backlog starved the rest.** At 1,200 pushes a second, one run in ten began with the same
  instance winning up to 6 direct slots in a row, with one push each, while 600 pushes deferred to it: worst p99 24.5 R. It now lists
  beside the write. Over 80 runs of the ramp-up, the worst p99 fell from 14.5 to 10.6 R.
- **Timeouts on the local clock** were a wrong guess: a follower that is itself short of CPU would suspect a healthy
  combiner and add listings to the overload. A follower now needs a probe that was *sent* after the timeout.

## Cold instances

The instances' logs of the main job showed that its slowest pushes all began in the first 400 ms. In one run of three, the
first batch came 660 ms after the first upload, and p99 was 1,059 ms. The table got a cold row to study that: 60 runs
each, the fourth slowest of 300 pushes in R.

| Change | Median run | 90th percentile | Worst run | $ per million at 2/s |
|---|---:|---:|---:|---:|
| Before | 13.6 | 14.2 | 14.5 | 49 |
| **Announce on a head up to 8 R old, not 4** | 12.1 | 12.9 | 14.6 | 50 |
| With that, **the first 3 ranks may combine, not 1** | 12.1 | 12.5 | 12.7 | 50 |
| With that instead, every direct write also lists | 12.1 | 12.5 | 14.4 | 59 |

The guess was the election, and for the median it was wrong. A cold sync and a cold validation take 4.3 R, so exactly the
slowest pushes found their head "too old" and synced again. The election explains only the worst runs: with one rank, each
instance can defer to a later upload whose hash sorts first.

## The last round trip and a half

The table now pools the pushes of 11 to 31 runs, and its p99 repeats within about 0.2 R. Its cold row has 200 clones a second beside
the pushes, and one round of three pack reads per instance. Each row includes those above it.

| Change | 300 in 2 s, p99 | Cold, p99 | 10/s, p99 | GETs per push at 10/s |
|---|---:|---:|---:|---:|
| Before, with the [latest checkpoint](checkpoints.md) | 9.94 | not run | 9.71 | 21.0 |
| A follower waits 1 R, then probes every R/2 without waiting for replies | 9.47 | 10.04 | 9.45 | 25.5 |
| Announce on a head up to 32 R old, with a window that is longer by that age | | 9.63 | | |
| A probe that finds more slots than expected widens by the view's age, not to 6 | | 9.76 | | |
| A direct write also lists if the instance served a read within 16 R | 8.70 | 9.27 | 9.38 | 25.6 |
| Probes after the first cover 2 slots | 8.64 | 9.34 | 9.12 | 23.1 |

The fourth row is within the noise. It removes advertisements of 4.1 to 4.5 R, which were 14% of the pushes above 9 R: an instance that
last saw a quiet log probed 1 slot, then 6, and only then listed. The third row needed a second change to be cheap. A waiting upload used
to forbid any skip over its window; now a checkpoint whose decided set lacks the upload proves that the skipped slots do not hold it.

Printing the stages of the slowest pushes decided what to try. Three quarters of them started in the first 3 R of the burst and spent
6.3 R in the commit, against 4.2 R later: they lost a direct write, listed, and only then found a combiner.

| Tried for those first pushes | Cold, p99 | Outcome |
|---|---:|---|
| A loser combines from the listing that it sent beside its write | 9.25 to 9.48, against 9.27 | No gain |
| Every direct write lists | 9.18 | $5 per million quiet pushes for 0.1 R |
| The combiner holds its second slot until the first listing's manifests are read | 9.25, against 9.38 | "At once" went from 7.42 to 8.19 |
| The same for its first slot | 9.78 | More instances contend before they see its mark |
| [Manifest in the key](manifest-in-key.md) | 8.86 | Stays off: its PUT takes a burst to the limit of $30 per million |

### An old base meets collection

The table has no collector, and hid a cost of the 32 R. In `burst-faults`, where `gc --grace 0s` runs in a loop, the p99 became bimodal. An upload with
the base from before the burst is below the first fence, so it goes round again, and some then wait for both failed combiners.

| Base up to 32 R old | `burst-faults` p99 in ms; runs in sequence, not alternating | Virtual time, 300 in 2 s |
|---|---|---:|
| Always | 1,589, 1,554, 1,502, 1,411, 965, 853, 1,530, 1,564 | 8.64 R |
| Always, and upload again as soon as the floor passes the base | 1,655, 1,580, 1,378, 835 | |
| Never | 867, 816, 952, 927 | 9.49 R |
| **If a combiner wrote that head, and no fence was seen for a minute** | 863, 843, 909, 902, 1,067, 1,029 | 8.76 R |

The first guess was throttling, as the slow runs made more reads; the instances' logs showed single pushes left behind instead. The
gain of an old base lies late in a burst, where instances have already seen the combiner, so in virtual time the condition keeps nearly all of it. The real
`burst` lost 50 ms (459, 493, 453 to 530, 511, 511): its instances are warmed just before it starts, so their first heads had been young enough too.

## A store whose listings are slow

On MinIO, 200 clients saw a p99 of 38 s, with its CPU idle. It serializes listings. Once the combiner's took longer than 3 R, every
follower timed out and listed too, which delayed the combiner further. The table reproduces that with a store that serves 40 listings a second.

| p99 in R | 40 pushes/s | 150 pushes/s |
|---|---:|---:|
| Before | 153 | 970 |
| A follower whose listing was slow waits 8 times as long before its next | 126 | 807 |
| Instead, the combiner writes an empty slot every 1.5 R while its newest listing *ended* long ago | 13.2 | 878 |
| The same, judged by when that listing was *sent*, and a stale instance syncs before it writes | 9.4 | 27 |

Backing off was the obvious cure and did nearly nothing: each new push brings a new follower with no slow listing behind it. Only the
combiner knows that it is alive, and the log is its only way to say so. On a healthy store it writes no empty slot.

With 300 pushes at once, about 150 instances list before any combiner is visible. A contender needs only its rank, so it now lists one short page.

| 300 at once | Virtual time, p99 | Listed keys per push | MinIO, p99; one run each on a loaded machine |
|---|---:|---:|---:|
| Whole listings | 7.4 R | 300 | 5.7 s |
| **Contenders list 32 undecided uploads** | 7.5 R | 174 | 3.7 s |
| So do direct writers | 9.1 R | 80 | 1.7 s |

The last row costs the first combiner a round trip on every store, so MinIO's gain was given up. With short listings the case of 150
pushes a second above gave 34 and 52 R.
That choice was reversed: see [takeover.md](takeover.md).

## The steady rate's budget

The followers' probes took `steady` over its $45 per million: two runs on an idle machine cost $46.65 and $47.12. Two constants changed: the combiner
lists at least every 1.5 R in place of 1 R, and a merged pack is read whole up to 2 MiB in place of 1 MiB. Runs side by side, each on its own cluster:

| `steady` | p99 in R | $ per million | LISTs |
|---|---|---|---|
| Before | 12.5, 13.1, 12.6 | 43.5, 44.8, 42.4 | 1,136, 1,145, 1,098 |
| 2 MiB alone | 11.5 | 44.5 | 1,156 |
| Both | 12.5, 12.8, 12.5 | 41.1, 42.8, 43.4 | 995, 986, 1,040 |

The listings fall by 12%; latency and dollars are within the range. The stretch of 10 R is out of this design's reach: a push to a branch with
history spends 2.3 R on its advertisement, 2.3 R on the sync, 1.3 to 2.6 R on reads, and 4.2 R on the commit, all on average.

The [rollback check](lost-slots.md) then added about $1.50, so the longest listing interval became 1.8 R. In virtual time that saves $0.60 and costs 0.2 R at p99.
Alternating runs cannot show so little: $42.88 and $43.55 before (the output of a third run was cut off), and $42.27, $43.56 and $44.99 after.

## Large pushes in a burst

A large push waits for nobody and holds nobody up: the combiner reads only its manifest. With `burst --spread 2s --large-pushes 30`, which adds 10 MiB
to every tenth push, the small pushes' p99 was 459 ms, as without them, and the large ones' 548 ms. In `burst-clones --large-pushes 10` full clones
grow sixfold, server CPU rose from about 50 to 141 s, and the p99 was 653 ms for small pushes and 822 ms for depth-1 clones. One run each; nothing was changed for it.

## Losers on one branch

In `trunk`, the median loser is told 11 to 24% later than the median winner. Both take the same path, and a rejection before the upload no longer
syncs a second time. The rest is selection: the winner is the fastest of 16 rivals that all start when the previous one ends. A loser whose
upload is announced cannot answer before the log holds its verdict, because the branch might return to its old value. Comparing
the winner with the fastest loser of each round gave 0.51, which is no fairer: that loser is usually rejected before its upload.

## Considered and not built

**Uploading on a head of any age** would save 1 R on an instance that is more than 32 R stale. Its window must then be hundreds of
slots, because the instance does not know how far behind it is. If that is too short, proving that the upload was never
decided takes a read of every slot in it. Cold instances, which are the main job, gain nothing: they need the state to validate.

**Uploading beside the sync on a quiet repository.** Stock git spends 0.5 to 0.8 s between the advertisement and the POST on a repository of django's size, so the
head is older than 8 R, and the push takes 4 R. An older base would save one, but it is the "Always" row above, which lost 10 R under collection.

**No upload for a push without objects** would take a new branch from 3 R to 2 R. The upload is also what makes a sweep visit the repository, so deletions would still need it.
