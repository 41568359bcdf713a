# Webhooks without a queue

## Problem

CI could learn of a push only through one event stream per repository, at 2.6 store requests a second each. A webhook must survive the death of
any instance and a day's outage of the receiver, cost an idle repository nothing, and add no round trip to a push. There is no database for a queue.

## Options

These were compared by request counts; only the last was built.

| Option | Cost | Verdict |
|---|---|---|
| An outbox object before each slot | One more round trip per push | Refused |
| A cursor that only sweeps advance | No PUT per slot, but the writer's delivery is unrecorded, so the receiver gets every event twice | Refused |
| A cursor that writers advance | A writer knows only its own slots, and the store has no compare-and-swap | Cannot be correct |
| Receipts: one empty key per range of delivered slots | At most one PUT per slot, after the push | Built |

Receipts form a set that only grows, so writers and sweeps need no coordination. A sweep posts the gaps, and replaces the receipts by their union, which is the cursor.

## Details

- **Which repositories a sweep checks.** A fixed window after the newest upload would miss a fleet that was down for longer. Sweeps already know the start of
  the second last one, so they check every repository with an upload since 3 minutes before that. A slot that follows its upload by more than that and two sweeps, and whose writer
  then dies, waits for collection, which always delivers or leaves a due marker before it deletes an upload.
- **`packlog gc` has no URL,** and would remove the last mark of a repository. So the bucket records the subscription, and every collector honors it. That costs each collection one GET, also without webhooks.
- **The retry's due marker is for the next sweep,** not the next minute. Otherwise a sweep over many failing repositories would meet its own markers, and never reach `uploads/`.
- **Newest first.** The scan must find the start of the subscription without a cursor, and CI needs the newest commit most.

## Figures

One machine with a load average above 200, 20 instances, `--shape small`, three runs each. The lag runs from the slot's timestamp to the arrival at a local receiver.
The load dominates the push latencies, so they show no effect of the receiver either way; `TestReceiverThatNeverAnswersDelaysNoPush` shows in virtual time that there is none.

| Workload | Lag p99, ms | Push p99, ms |
|---|---|---|
| `burst --spread 2s` | 262, 297, 249 | 2,290, 2,150, 842 |
| The same with a receiver that answers after 10 s | 360, 544, 97 | 2,000, 2,360, 414 |
| `mixed` with only 150 pushes and 4 merges a second, for 15 s | 956, 1,067, 293 | 5,900, 6,280, 1,270 |

No operation failed. The slowest merges took 13.4, 15.6 and 4.9 s.

With a sweep interval of 5 s, the events of a killed writer arrived 2.4 and 3.3 s after its death, and 1.5 and 2.9 s after the end of a 45 s outage of the receiver.
With one of 10 s, the check of a chaos run found every message 4 s after the traffic. A second run, at idle priority under a load average of 500, took 48 s, including its read of every log.
