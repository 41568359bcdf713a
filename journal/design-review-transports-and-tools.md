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
| `browse`, `commitbuilder`, `lfs`, `sshserver` and `metrics` have no unit tests | They are tested through the executable, in `internal/dev/e2e`. |

## Second review, before the release

Model-labelled, by another model that had written none of this code.

- **Read, tests included:** `cmd/packlog`, `api`, `auth`, `httperror`, `httpserver`, `sshserver`, `lfs`, `repoadmin`, `repository`, `reponame`,
  `objstore`, `doctor`, `metrics`, `logevent`, `heaptuner`, `textfile`, `ctxtime`, `exitcode`, `e2e`, `simulation`, `gitclient`, `.ci`, `scripts`, `deploy`.
- **Read without their tests:** `cmd/packlog-bench`, `bench`, `devcluster`, `faultproxy`, `httprelay`, `balancer`.
- **Not read:** the schemas of `openapi.yaml` (only its descriptions), the scripts and clients under `e2e/differential/testdata`, the data path, `chaos` and `history`.
- **Run:** `packlog dev`, the examples of the API, access, SSH and Git LFS pages, about 50 unusual API and command-line inputs, and 38
  re-saved variants of a config file and a key. No variant was misread, and all 25 exported metrics are documented.
  `deadcode -test` found nothing, and the duplicate finder only import blocks and declarations.
- **Not run:** `deploy/`, `.ci/run`, `scripts/build-release`, the PromQL examples and the profile command.

No fix is on a measured path. API requests scale linearly from 10,000 to 100,000 items, in one run each on a shared machine with 2 ms per
store request: a commit of that many files in one directory took 0.10 s and 0.99 s, its archive 0.09 s and 0.93 s, and an update of that
many refs 0.09 s and 0.98 s.

### Bugs

Each has a test. "Seen" means that the old code showed the failure, in the executable or in the new test.

| Finding | Seen | Fix |
|---|---|---|
| Every listing dropped the keys of a repository with `.sgwtmp.` in its name, on any store. `verify` reported an intact repository as damaged, and collection could not see its keys. | yes | The filter for versitygw's temporary files matches only their exact file name. |
| An API commit with an unpaired surrogate such as `\udc80` succeeded, although `encoding/json` stores U+FFFD for it. Python's `surrogateescape` produces those. | yes | 400. The check is a scan of the escapes: `encoding/json/v2` refuses them, but is experimental. |
| With `X-Forwarded-Proto: https, http` from two proxies, Git LFS got an `http://` transfer URL together with the token. | yes | The first value counts, in any letter case. |
| Credentials in `--store` or `--s3-endpoint` were quoted in the error, or ignored. | yes | Refused without quoting them. |
| Protecting `HEAD` protected `refs/heads/HEAD`. `"parents": [""]` meant the default branch. An empty default branch changed nothing. `refs?prefix=tags` listed no tag. All reported success. | yes | The first three are refused, and the last lists the tags. |
| With a clock over a day ahead, the start-up probe deleted the objects of running probes, which makes them report an unsuitable store. | the deletion | Ages come from the store's timestamps. The deletion joins the probe's last request. |
| SSH certificates were checked against the system clock. The first review left this, but skews of hours are a tested fault. | no | The store's clock, as for tokens. |
| One repeated line in an SSH key file locked out every client. | a test required it | Only conflicting lines are an error. |
| A handler that panicked before its response was counted with status 200. Creations through the API had no actor in the access log. | yes | 500, and the actor. |
| `gc` neither created `--spool-directory` nor expanded `~` in it, although it reads the same config key as `serve`. | no | One flag definition. |
| The text of `packlog log` showed a removed protection as only `configure`. | yes | One line per setting. |

### Structure and tests

| Finding | Fix |
|---|---|
| An end-to-end test had to open a stream within the 2 s of its token | A test in virtual time, which also covers heartbeats |
| A sweep could fall into a test that requires no store request | Sweeps are off there |
| Shared end-to-end helpers were spread over six files, and four were written twice | `common_test.go` and `http_client_test.go` |
| The benchmark had two copies of a checked GET | `openURL` |

### Left as it is

| Finding | Why |
|---|---|
| A repeated key in a JSON body is not refused, and its later value wins | No serializer writes one. |
| `packlog log --ref HEAD` prints nothing, and `repo list acme/app.git` lists nothing | Both are literal patterns; `acme/app.git` is also the start of `acme/app.github`. |
| A listing with a token for `*/app` examines every name before it fills a page | A cursor on a skipped name would reveal that name. |
| The due marker of a deletion uses the system clock | A skew only delays collection, by hours of a 14-day retention. |
| `TestHistoryWithoutFaultsIsValid` needs one successful push in 2 s | The chaos run is defined by its duration. It can fail on a starved machine. |
| `faultproxy` and `objstore` each compute a key's rate prefix | One models the store, and the other guesses at it. |
| `simulation` wires an instance as `serve` does, without sharing the code | It replaces the clock, the random source and most wrappers. |
