# Design review: transports, commands and tools

A model-labelled review, by a model that had written none of this code. It read every non-test file of `cmd/`, the transports and the
API, `auth`, `repoadmin`, `objstore` (not `storetest`), the development cluster, the chaos run and the benchmark, and compared their
pages in `docs/` with the code. It also ran a duplicate finder, `deadcode`, and a search for exports without a caller in another
package. Nothing was timed: no fix is on a measured path. The check of the history checker is in [history-checker.md](history-checker.md).

The duplicate finder reported only import blocks and similar declarations here, and `deadcode -test` reported nothing. Every duplicate
below was found by reading, because its copies were worded differently.

## Bugs

| Finding | Fix |
|---|---|
| If the HTTP accept loop took over 100 ms to notice its closed listener, `Shutdown` closed it again. A clean drain was then reported as a timeout, with exit code 1. | The drain waits for the loop. A test with a late `Accept` failed before. |
| The history checker accepted some listings that mix two instants of different groups. | Tighter bounds and three tests; a stated gap remains. |

## Structure

| Finding | Fix |
|---|---|
| Exit codes were defined in three packages | Package `exitcode` |
| `gc`, `log` and `verify` parsed repository names by hand, beside a flag mapper that does it; two mappers differed only in type | One generic `withParser` |
| `gc` and `token` checked ranges by hand, beside the tag `positive` | They use the tag |
| Four commands repeated the choice between JSON and text; `log` wired its own log client | `printResult`; `openBucket` |
| The API hashed ETags twice; the benchmark created agents and temporary repositories twice | One function each |
| Only tests used `Authenticator.AuthorizeRequest` and the nil `admission.Queue` | Removed |
| Files with several jobs: `gc.go`, `serve.go`, the API's `call.go` and `handler.go`, `metrics.go`, `s3store/open.go` | Split |
| `Range.Slice`, which the S3 store needs, was in the memory store's file | Moved |
| One-word names such as `prepare`, `fail`, `fill`, `attempt`, `discover` and `complete` | A verb and a noun |
| The linter let transports import each other, services import `auth` or `metrics`, and the checker import what it checks | Four rules added or extended |
| Docs: the `chaos` workload and `subject@packlog` were missing, a metric's row referred to the wrong row, and the benchmark page had a wrong `GOMAXPROCS` rule and another control port than the development page | Corrected |

Usage errors of `gc`, `log`, `verify` and `token` now have the wording of the other commands, with the same exit code.

## Left as it is

| Finding | Why |
|---|---|
| `sshserver` builds its errors with `httperror` and ignores the status | The alternative is a second table of safe messages. The package comment says so. |
| Both programs check flag ranges | The rules differ: the benchmark refuses every negative number, and `--log-level debug` is one. |
| `httprelay` parses HTTP, and `s3store` XML, without the standard library | Both are measured choices: [development-cluster.md](development-cluster.md), [s3-client.md](s3-client.md). |
| `chaos` and `bench` each have a fault injector and a commit generator | One needs random faults and tiny commits with known values, the other timed faults and realistic packs. |
| `gitclient` checks a pack's header and trailer itself | The load generator must not pay for parsing entries. |
| `objstore` passes three labels in a `context.Context` | They are attributes of one request that cross wrappers, not services. |
| HTTP and SSH each have a chunked write loop and a drain | Their timeouts work differently: socket deadlines and a timer. |
| SSH certificates are checked against the system clock, tokens against the store's | It matters only beyond 30 s of skew, and a change would alter behavior. |
| `browse`, `commitbuilder`, `lfs`, `sshserver` and `metrics` have no unit tests | They are tested through the executable, in `internal/e2e`. |
