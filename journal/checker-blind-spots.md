# Blind spots of the chaos checker and the simulation

A model's review found that both passed with 138 known bugs, partly because they excused too much.

| Before | Now |
|---|---|
| The chaos run excused every timeout, 502 and "nothing was changed" | The injector records each fault's period. A failure needs one of a fitting kind, on its instance. Faults of single store requests explain nothing. |
| One successful push sufficed | Each shared repository must also accept a push after the faults |
| No `gc` had to finish | One per shared repository must, after the faults |
| `verify` could answer "not found", and skipped forks | It must pass on every repository that exists. Each client's last fork outlives its source's last collection. |
| No merges or idempotency keys | Clients with an exact model send both, and copies of undone requests |
| The simulation excused any error if a required object was ever absent | Only an error that reports an absent object or repository |
| An unrecorded rejection of a keyed copy was exempt from `rejection-final` | Only if no copy had been accepted when it was sent |
| A `restore-ref` that changed nothing was not checked | The ref must have had that value during the request |

The narrower excuse failed 3 of the first 1,500 seeds: during a pruning, a push took a tree for a large delta base. Repeated chaos runs on two cores found
two regressions that single runs had missed: a stalled push that followed a rename and undid a rollback, and an abandoned change of settings that superseded its client's next one.

A store fault explains unavailability for 15 s after its end, so that a loaded machine causes no false alarm. In a run of 40 s that covers most of
the time. The runs without faults, and the rule for broken connections, are the strict part.
