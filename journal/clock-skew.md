# Clocks that are hours off

## Problem

No rule of the log or the collector depends on a clock, so skew cannot lose data. Reading the code before the skew test showed that it
would still take an instance out of service, while `/readyz` kept answering 200:

| Use of the wall clock | With a clock that is hours off |
|---|---|
| Request signatures | S3 refuses them beyond 15 minutes, and `RequestTimeTooSkewed` was not retried: every request fails |
| Expiry of tokens and SSH certificates | a clock ahead refuses valid tokens, and a clock behind accepts expired ones |
| Slot timestamps, grace and retention | garbage goes early or late; a retention of one hour is no longer kept |

The old behavior was not run on skewed machines.

## Options

| Option | Verdict |
|---|---|
| Refuse to serve, and fail `/readyz` | Safe, but one bad time server takes all instances out at once. |
| Correct only signatures, as the AWS SDKs do | The worst one: the instance then works, with wrong expiry times and grace periods. |
| **One clock for all three uses, from the `Date` header of the store** | Built. Every instance talks to the same store, so they agree without talking to each other. |

- The estimate runs on the monotonic clock from the last answer. With a stored offset, a step of the system clock would make an idle
  instance refuse tokens, and a refused request sends nothing to the store that could correct it.
- Within 30 s of the store the system clock is used, because `Date` has whole seconds and the pacing of commits uses milliseconds.
- An answer that took over 10 s is no sample: a paused process would read an old `Date`.
- The start-up probe takes the first sample, before the port opens. Its first request is refused once and retried.

Log lines and the default dates of commits made through the API still use the system clock. So does `packlog token create`, which has no store.

## Measurement

Under the chaos workload, three machines were stepped 5 hours ahead and three 5 hours back for 20 s. No push failed, and
`packlog_clock_skew_seconds` read 18000 and -17999. [docs/scale.md](../docs/scale.md) has the latencies.
