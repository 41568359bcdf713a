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
| Any equal push that was not yet rejected explained "git may have sent them twice" | It needs one of the same subject, applied within 10 minutes. If the only candidate has no reply, the history must be valid with it applied. Clients have two subjects, and repeat 15% of their accepted shared pushes. |
| During the faults, `gc` could end as unavailable, not found or killed at any time, and a purge as "created after slot 0" | Unavailable needs a store fault or a pause during that run, and killed needs the injector's signal. The other two need that no answer had shown the repository before the run. |
| With `--upgrade`, a former name could answer 404 or 409 | 409 from 0.1.0 and 404 from this release |

The narrower excuse failed 3 of the first 1,500 seeds: during a pruning, a push took a tree for a large delta base. Repeated chaos runs on two cores found
two regressions that single runs had missed: a stalled push that followed a rename and undid a rollback, and an abandoned change of settings that superseded its client's next one.

A store fault explains unavailability for 15 s after its end, so that a loaded machine causes no false alarm. In a run of 40 s that covers most of
the time. The runs without faults, and the rule for broken connections, are the strict part.

## Seeded defects

Each defect was built into the server with `go build -overlay`, and ran once under `chaos --duration 20s --clients 24 --instances 8`.

| Defect | Reported as |
|---|---|
| Pushes of three refs fail with "nothing was changed" | no fault explains the push |
| The search for a resend ignores the subject; ignores the updates | a conflicting push got no `ng` |
| `gc` answers "not found"; "unavailable"; "created after slot 0" | no fault explains the result |
| `gc` is always superseded | it did not finish after the faults |
| `verify` answers "not found"; finds only forks damaged | `packlog verify` failed |
| Collection ignores pins | a `gc` failed, among 20 failures |
| Idempotency keys are ignored | a copy was rejected |
| A merge takes the source's tree | the branch lacks a merged file |
| With `--upgrade`, 0.2.0 in place of this release (12 s, 3 instances) | 409 for a former name; 0.1.0 and this release pass |

The defect in the subject passed twice: the checker compared subjects, but the clients did not record theirs. I first blamed the rarity of equal pushes.

The simulation reports an absent object with another error at seed 12, a `restore-ref` that compares with cached state at seed 55, and a copy
that is rejected as invalid after its request was accepted at seed 125.

## Thresholds of the pack path

The tests named `Test…AtEach…ThresholdIsPushedRepackedAndFetched` cover file sizes from 128 bytes to 64 MiB, pack sizes from 16 KiB to 16 MiB,
256 to 20,000 objects, and 128 to 1,024 commits. They found no bug. They omit the thresholds at 65,536 ancestors, 131,072 objects and 512 packs.

| Seeded defect | Fails at | Passes at |
|---|---|---|
| Deflate drops a byte at its least size | a file of 128 bytes | 512 |
| The spool drops a write that fills it exactly | a pack of 65,536 bytes | 61,440 |
| A repack stages large packs at a wrong offset | a pack of 262,145 bytes | 258,048 |
| A full filter lacks its last key | 256 objects | 259 |
| A panic past the greatest delta depth | 1,002 commits | 999 |
