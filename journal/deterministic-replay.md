# Seeded tests that do not fail by chance

## Problem

"10 times slower" in `internal/dev/commitload` failed in CI with a p99 of 11.6 R against a limit of 10. The same seed had given 6.5 R elsewhere.
`testing/synctest` fixes the time of each event, but not the order of goroutines within one instant. One reordering changes a request, and from
there the run is a new sample. The limits had been set from one seed: over 10 to 16 seeds, 13 figures passed theirs at least once.

## Options

| Option | Result | Kept |
|---|---|---|
| Run the tests as WebAssembly, in wazero | One thread and a seeded runtime by construction. The main job took 24 s instead of about 4. | no |
| An overlay on the Go runtime: one run queue, no preemption, fixed order of `select` and maps | Nine cases repeated exactly on an overloaded machine, but its own test still diverged under the race detector. It rebuilds the standard library, breaks with Go releases, is refused for a downloaded toolchain, and tests a scheduler that does not ship. | no |
| One process and one thread per case, garbage collection only between two instants, and no equal timers | At a load average of 250-480 on 32 cores, 28 of 53 cases gave equal figures in three runs, and 47 with CPU priority. The others were the largest, and those with an outage. | yes |
| Margins that hold for any draw | See below. | yes |

Equal timers came from simultaneous requests, whose hedges expire together. A keyed delay of up to 50 µs before each store call removes them.

The package takes 22 s with `TEST_LONG=1` and 20 s under the race detector on 32 cores, against 333 and 165 s in sequence.

At least two sources remain. The runtime preempts a goroutine when the process has stalled for 10 ms, and the race detector shuffles the run queues.
So replay serves debugging, and the tests do not rely on it. Under the race detector the cases check only what holds for every schedule: no failed
push, no empty slot, and one decision per push.

## Margins

No limit was raised. The fault cases got their margin from [changes to the policy](takeover-timing.md). The cases without a failing instance pool up to 24 seeds,
as many as a bootstrap over 24 seeds needed to put the limit 4 standard deviations above the figure.

```sh
COMMITLOAD_REPETITIONS=30 TEST_LONG=1 go test ./internal/dev/commitload -v -run Failed | grep limit
```

## The simulation

2 of 60 seeds gave two different traces. Preemption was the wrong guess again: both diverged in half of their runs. A crash canceled its
requests in the order of a map, and their clients continued in that order. And the read-ahead of a finished push started or not, as a `select` chose. With both fixed,
60 of 60 seeds repeated. The test had required two equal traces of three, which two such choices in one seed can defeat. It now runs a seed until a trace repeats, at most 20 times.
That alone would pass a source with 50 outcomes, so half of the seeds must still repeat within three runs. At a load average of 100, 78 of 80 did.

With eight such tests on two busy cores, 24 of 294 seeds were late, and one needed 12 runs. The runtime sends SIGURG when it preempts, so a test can
see that: in 400 runs, no seed had two traces without the signal. Counting only those runs passed a source with 50 outcomes on an overloaded core.
So the limits count every trace, and a preempted run is replaced, at most four times, before its trace is read.
Discarding the preempted runs altogether would not end on a loaded machine, where 7 of 50 series of eight runs had no other.

## A faulty combiner

Seed 1 of "10 times slower" gave 7.5 or 7.6 R in 24 runs on two busy cores, but the worst of 60 seeds takes 10.09 R against the limit of 10. So a
preemption before the takeover could still fail the test. Repeating these cases until two runs gave equal figures was undone, since it skipped the limits of the other runs.
Without it, 100 of 100 runs passed with four test processes on one core.
[Later measurements](bugs/slow-combiner-exceeds-limit.md) give the causes and the fix.

## Tests on real processes

`trunk` and `clone-throughput` sent nothing if their process stalled for the whole duration, and `steady` dropped pushes after a stall of 1.4 s. Each
client now always sends its first request. `burst-faults` required one push that missed the paused instance, and now requires that all 12 succeed.
`startProxy` released an ephemeral port before its proxy bound it, and now reserves one as the cluster does.
