# The last reads that cost more CPU than git

## Problem

After [merge-histories.md](merge-histories.md), `packlog-bench reads` on flask, git-lfs, melpa, pytest and redis still showed these above git, warm:

| Request | Over git's CPU |
|---|---:|
| All pages of melpa's recursive tree | 4.5 |
| All pages of a history, 100 or 1,000 per page | 2.8-4.0, or 1.6-2.1 |
| melpa's archive | 2.6 |
| The history of a path | up to 1.8 |
| 30 behind an old commit | up to 1.4; 2.1 in another run |
| Requests of a few ms, in single samples | up to 3.0 |

The machine's load was 100 to 650 on 32 cores, so one sample varies by a third, and a request of 3 ms by more. Later figures are medians of three
new instances (`--repeats 3`). Shares are from CPU profiles of a repeated request.

## Roofline

At that load `git log` spends 15-18 µs per commit. Inflating one takes packlog 8 µs, and a request that reads one commit took 2.5 ms, of which
the sync with the store was a third or more. So a page of 100 commits cost more before its first commit than git's 100 commits do. Git's side
is one process without HTTP, JSON or authentication; a process per page would cost it 7-10 ms each.

## Changes

| Change | Its share before | Result, with the others of its row |
|---|---|---|
| A later page uses cached state, as a fetch does. Pages are encoded without reflection, into a reused buffer, from commits that are inflated into another | sync 8%, JSON 22% | Pages of 100: 3.2 to 1.5-1.7. Of 1,000: 1.7 to 1.0. A later page also saves a round trip |
| A directory of 32 KiB is cached between pages. A page skips to its cursor and stops at its last entry | not profiled | melpa's tree: 72 to 42 ms; 30-40 with fewer copies |
| An archive buffers its output, and looks up each batch of files once | 9% and 16% | melpa: 184 to 116 ms, and then to 79 against 75 |
| Delta hints skip a change that an earlier commit had against the same base tree | 15%, and part of 15% more | git-lfs, 30 behind an old commit: 33-62 to 24-32 ms |
| No hints are sought if the entries that they could replace are under a tenth of the pack | 24% of the fetch in `packlog-bench clone` | not measured alone |
| A delta chain allocates only the links at powers of two, from 4 KiB | not separated | within the noise on these requests |

## The encoding budget

Encoding again is over half of a fetch 30 behind an old commit on pytest. Bytes are over git's, which uses bitmaps except in the last column.

| Budget | pytest, CPU ms (git: 44-50) | Its bytes | flask, 10 behind, neither repacked: bytes |
|---|---:|---:|---:|
| 1 MiB | 61-102 | 0.83 | |
| 128 KiB | 36-53 | 0.94 | **10.9** |
| **1 MiB, but 128 KiB for a stored delta below an eighth of its object** | 49 | 0.74 | as with 1 MiB |

The flat cut looked free against git with bitmaps, which sends large files whole too. Only git without them showed the loss.

## Packs that are not repacked

The earlier "2 to 10 times git" compared a pack as it was pushed with git after `git gc`. Git has no bitmaps and no commit graph after a push either.
`--unrepacked` leaves both as they are: on flask, git-lfs and melpa, 70 of 72 fetches then cost less than git, in one sample each. The other two are on melpa: 1 behind
(40 ms against 29), and a depth-1 update (37 against 37). That run had the flat budget of 128 KiB. Against git after `git gc`, fetches 100 to 5,000 behind still cost up to 4.3 times as much on flask and git-lfs, and a
single-branch clone of melpa 19 times, until the repack that the push starts has ended. Computing change lists during the push would remove that, but
moves the same work in front of the `ok`. It was not built.

## A cold clone of an old commit

Round trips of a depth-1 clone of the middle commit, after the refs, in virtual time:

| | flask | git-lfs | pytest | melpa | redis | git.git |
|---|---:|---:|---:|---:|---:|---:|
| The commit | 1 | 1 | 1 | 1 | 1 | 3 |
| Its trees | 4 | 5 | 4 | 3 | 5 | 7 |
| All delta chains | 1 | 1 | 1 | 1 | 1 | 2 |
| MB read | 7 | 11 | 22 | 5 | 37 | 109 |

Wrong guess: that rebuilding the files takes the round trips. It is the directory levels, each of which names the next. Only a stored bitmap of
that tree, or reading every tree of the history, would save them. Nothing was changed.

## Result

`packlog-bench reads --repository DIR --skip-cold --repeats 3` on those five repositories, and on rust-lang/cargo (many merges) and simple-icons (one wide directory),
which were first run when nearly all of this was done. No answer differed from git's.

| | Cases | At most git's CPU | Median |
|---|---:|---:|---:|
| Fetches | 168 | 160 | 0.26 |
| API reads | 91 | 74 | 0.62 |

| Still above git | Ratio | Cause |
|---|---:|---|
| All pages of 100 commits | 1.4-1.9 | The cost of each HTTP request |
| All pages of 1,000, in five repositories | 1.0-1.4 | Both inflate every commit; JSON and its ETag come on top |
| The recursive trees of melpa and cargo | 1.6, 2.2 | On melpa, seven requests and a lookup of each size. cargo was not profiled; an earlier run gave 1.6 |
| 30 behind an old commit, on flask and pytest | 1.3 | New deltas, for 0.74-0.91 of git's bytes. Repeated with no cached result, flask takes 14 ms against 22 |
| One path history, one list of changes, one archive | 1.1-1.2 | Within the noise |
| Six large fetches on redis, cargo and simple-icons | 1.0-1.4 | That build polled the machine's load while it paused a large clone. With the next one, the four on redis and simple-icons took 0.5-0.7; cargo's had taken 0.4 and 0.8 before |

On git.git, a warm fetch three months behind (1,097 commits) takes 62 ms against git's 201, for 0.22 of its bytes.
