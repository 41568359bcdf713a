# A fresh state in one round: the log tail

## Problem

An advertisement must hold every slot that existed when it was requested. During a burst a slot is written every round
trip, and each of 200 instances is some slots behind. `packlog-bench --breakdown` and `internal/dev/burstmodel` (real nodes
in virtual time) showed the advertisement at 2.5 R for the 90th percentile. Two cases took a second round: the probes
fell one short of the head, or the instance was cold or over 12 R behind, listed the log, and then read what the listing named.

## Options

| Option | Result |
|---|---|
| A fixed key with the last confirmed slots, read beside the listing | Rejected on paper. The copy of slot N can be sent only when N is confirmed, so it takes effect together with slot N+1. The listing is nearly always one ahead. |
| Acknowledge a push only once the copy is stored | Rejected: it adds 1 R to every push. |
| **The copy includes the slot that is being proposed** | Chosen. Both writes take effect at about the same time. The proposal may lose, so the reader needs proof, and the listing has it: a slot's ETag is the MD5 of its bytes. |
| Wider probes only | Kept for pushes that are under 6 R behind, where it fails least often. It cannot help a cold instance, and costs a GET per slot and instance. |

The tail is never trusted by itself. Trusting its confirmed part looked safe, as a checkpoint is trusted, and is not: after a store has lost
slots, direct writers fill those numbers again and write no tail. So one slot is always compared with the log, by its ETag or else by its bytes,
and vouches for those before it. Under SSE-KMS the ETag is no digest; the tail then saves requests but not the round trip.

The listing and the read race with the two writes. With latencies of 30-80 ms, the listing is ahead in 10% of the cases by arithmetic. Sending
the read 0.2 R later made that 4%, but [cost more than it saved](catch-up-requests.md#a-second-attempt).

## Measurements

300 pushes in 2 s among 2,000 clones on 200 cold nodes: `TEST_LONG=1 go test -v ./internal/dev/burstmodel -run FullSize/burst`.
One to four runs for each row, which includes those above it. The p99 of 300 samples varies by about 0.4 R.

| Change | Advertisement p90 | p99 | GETs |
|---|---:|---:|---:|
| Before (with the [tip hint](tip-hint.md), and the earlier commit path) | 2.62 R | 2.83 R | 24,753 |
| The tail from 12 R on, and wider probes for pushes (with the new commit path, which probes more) | 1.45 R | 2.83 R | 26,569 |
| The tail from 3 R on (6 R for a push), and shared reads of overdue slots | 1.45 R | 2.5-2.6 R | 22,500-22,900 |
| The same from 1.5 R on: dropped, since a LIST costs as much as 12 GETs | 1.5 R | 2.9-3.4 R | 21,200-22,200 |
| Readers derive from the records whether a tail exists; tails for a combiner's first slots | 1.45-1.5 R | 2.5-2.8 R | 19,800-20,300 |

A wrong guess: readers first remembered that their last listing had come with no tail. Nearly all instances listed in the first slots of
the burst, before there was one, and then went on probing.

Another: the request with the pack also probed widely. That cost a quiet push 7 GETs for a sync that it did not wait for.

## Bytes under sustained load

`sustained --rates 150 --duration 60s` read 2.6 MB per push. An instance that skips slots by a checkpoint does not learn their uploads, so
a later push to one of those branches searches the merged packs, and loads the index of the newest optimized pack.

| Change | MB read per push |
|---|---:|
| The tail, which holds records and not a state; pushes on a recent upload load no rows of the optimized pack | 0.84 |
| The slots before a short tail are read too. Only 303 reads of a checkpoint had caused half of the bytes. | 0.41 (on a machine with other work) |

## The burst among clones on 32 idle cores

`packlog-bench burst-clones --breakdown`, alternating with 0.1.0, with every change of this release. A first run on a new machine is omitted for 0.1.0 (796 and 971 ms).

| | 0.1.0 | Now |
|---|---|---|
| Push p99 | 524, 540, 564 ms | 363, 388, 410 ms |
| The slowest 5%: advertisement, validation, upload, verdict | | 87-118, 59-84, 61-66, 141-143 ms |
| Server CPU | 55-58 s | 52-56 s |
| Push p99 with the whole cluster on 16 and on 12 cores (`taskset`; one run each) | 680 and 1,824 ms | 458 and 1,117 ms |

The floor on cold instances is about 6.6 R, or 363 ms. The CPU time hardly fell: tree comparisons and a sixth of the GETs are gone, but a
clone now syncs once more, for its capabilities. `perf`, on a loaded machine, shows no large item: store reads 15%, pack planning 14%, page faults 12%, socket writes 9%,
the runtime's monitor thread 8% and SHA-1 6%, some of which overlap. Huge pages made faults nine times cheaper in one trial and 3.5 times dearer in
another, and were not used.

## What remains

- The first slot of a burst has no tail, because several instances race for it. About 4% of the pushes meet a cold instance
  in that time, take two rounds, and make the p99. Starting the second round at the first reply, of the listing or of the latest checkpoint,
  lowered the advertisement's mean p99 from 2.58 to 2.38 R, and the push's from 6.63 to 6.54 R, which is within the noise (12 runs each). It costs each cold push a GET, and was dropped.
  [burst-onset.md](burst-onset.md) found a larger cause, and took it up again.
- A push to a quiet repository pays one GET for the absent tail, and on a cold instance two for the tip hint: $0.40 and $0.80 per million.
- On the real cluster the burst among clones sends 22,000 GETs, against 26,000 before. 5,400 of them are the three syncs of each
  clone and 3,900 the one copy of the pack per instance. Replacing more probes by listings would lower the count and raise the bill.

## Failed: sharing the last probe of a paced log

The last probe of a sync is expected to find no slot. A read in flight may predate the sync, so a probe that joins one must then send
another, and meanwhile the next slot often appears. `TestFullSizeLoads/ten_times` (3,000 pushes in 2 s, 100 instances) caught it. Three runs each:

| Last probe | Advertisement p90 | Push p90 | Push p99 | GETs |
|---|---|---|---|---|
| joins a read in flight | 2.7-3.0 R | 7.0-7.1 R | 9.2 R | 18,600-19,200 |
| **sends its own read** | 1.4 R | 6.1-6.3 R | 6.9-7.1 R | 18,300-19,000 |

## A tail at every rate

Below 20 decisions a second there was no tail, so 10 pushes a second were slower than 150. Both requests of a push listed the log, and then read a checkpoint and up to
8 slots. The checkpoint also skipped the recent uploads, so validation searched the merged packs.

| Option | Result |
|---|---|
| A tail with every slot | Rejected on paper: $5 more per million pushes, also where one instance writes or pushes are rare. |
| One object with the checkpoint and the tail | Not built. It saves a cold reader one GET, but each slot would rewrite up to 650 KB. |
| **A tail while pushes reach several instances** | Chosen. The slots show that by their writer IDs, so readers know whether to expect one. |

The latest checkpoint is renewed every 24 slots, so the tail always continues it, and a reader of any age needs the same three requests. One listed ETag and the hash chain
prove the tail. They also prove the reader's own last slot, which saves its check for a rollback. A losing proposal at the tail's end costs two rounds instead of three.

`internal/dev/commitload`, in virtual time, without validation. "After" does not include the saved rollback check.

| Pushes a second | Push p50 / p99 before, in R | After | GETs per push | Dollars per million |
|---:|---|---|---|---|
| 0.2 | 7.4 / 9.8 | 5.0 / 7.2 | 18.4 to 12.4 | 30.2 to 32.7 |
| 2 | 8.2 / 12.0 | 5.5 / 9.0 | 27.8 to 18.1 | 42.0 to 44.3 |
| 10 | 8.4 / 11.7 | 6.6 / 8.9 | 31.0 to 20.1 | 39.0 to 37.5 |
| 40 | 5.8 / 7.6 | 5.9 / 7.9 | 20.0 to 20.2 | 31.9 to 31.9 |
| The burst among clones | 5.3 / 7.5 | 5.2 / 7.5 | 27.4 to 26.9 | 32.9 to 32.8 |

`packlog-bench steady --duration 20s` on 32 idle cores, three runs each: p99 from 630-685 to 498-506 ms, and from 41-43 to 31-32 requests per push. The two syncs
are then 4.5 of those requests. Traces show about 18 more reads of slots between the upload and the verdict, most of them a follower's probes.

## Creations

A first push took six rounds, because on both instances a probe of slot 1 followed the empty listing. That probe now goes beside the listing, and not at all on a store that loses no writes.
A small self-contained push that creates `main` or `master` is also uploaded during its first sync, with base 0, which leaves three rounds. A wrong guess costs a second upload.
An outage after that upload leaves the outcome unknown where it was a plain failure, so the instance guesses only while its store requests succeed.

## Event streams and ref listings

Each stream synced on a timer and read its slots from the store again. Now one poller per repository and instance serves all streams from the cached slots. A quiet log costs it
one GET per poll and a listing every 10 s: 1 request a second after a minute, against 2.6.

`packlog-bench watchers --throttle --duration 8s` on 32 idle cores, three runs each, in ms:

| | Before | After |
|---|---|---|
| 3,000 streams: push p99 | 791-2,280 | 474-583 |
| Event lag p99 | 5,734-8,939 | 537-612 |
| GETs | 85,000-102,000 | 19,000-23,000 |
| 2,000 listings a second, with the tail instead of probes after throttling: push p99 | 958-2,050 | 507-633 |
| Listing p99 | 2,702-3,173 | 406-444 |

That first rule for listings sent 30,000 LISTs in 8 s, and tripled the bill. So the readers of a throttled log also share one sync per 4 R. Doing so without throttling
would delay every clone of a busy repository on a warm instance.
