# Differential testing against git http-backend

## Problem

The package tests compared single requests with `git upload-pack`, on one instance, and used only C git as a client.
They could not see faults that need several requests, several instances or another client.

## Design

`internal/dev/e2e/differential` runs each line of a script against packlog and against `git http-backend`. A proxy sends
every packlog request to the next of three instances. After each command that sent a request, exit status, output,
warnings, HEAD, refs, object set and shallow file must be equal, and `git fsck` must pass. Hooks in the proxy make races
deterministic: a second push runs between the advertisement and the first one's request.

| Input | Size | Run with |
|---|---|---|
| Scenarios | 23 scripts, and one pack with a delta before its base | v0, v1, v2; git 2.39 and 2.56 |
| Random histories | 24 seeds: 80 commits in five pushes, random compaction, three clients with random options | the same; SHA-1 and SHA-256 |
| Libraries | one script | go-git 5.19.4, libgit2 1.9.7, dulwich 1.2.17, isomorphic-git 1.44.11 |

What has no counterpart in `git http-backend` is in other tests: the 401 without a store request
(`TestRefusedRequestsReachNeitherTheStoreNorTheLog`), keepalives and a slow store (`TestQueuedPushGetsKeepalives`,
`TestStoreSlowerThanTheIdleTimeoutFailsNoRequest`), and 50,000 refs (`TestMirrorOf50000RefsOverSSH`).

## What it found

With git 2.39 the scenarios found no fault. Every finding came from a library, a random history or git 2.56.

| Finding | Cause | Fix |
|---|---|---|
| `git clone --depth 1` or `--single-branch` silently lacked a tag that had just been pushed | One instance listed the tag; another built the pack from cached state. A clone, unlike a fetch, does not ask again. | `include-tag` without haves syncs. That costs a warm single-branch clone one store round trip. |
| go-git could not create a repository by pushing | It fails on a second `object-format` capability, which the protocol allows. | go-git is offered one. |
| Every shallow clone by libgit2 failed | `shallow` lines ended in a line feed. The protocol recommends that, but git omits it and libgit2 depends on that. | Omit it. |
| Fetching a tag of a tree cost 6 to 10 times git's bytes | With no missing commit, nothing counted as the client's. | Subtract the trees of the haves. |
| A fetch behind 80 local commits cost 1,963 bytes against 449 | Git 2.56 sends no ACK for the parent of an acknowledged commit. | The same, for commits that are already in memory. |
| A deep shallow clone of uncompacted pushes cost up to 1.71 times git's bytes | Each push that is not thin stores a whole version of a file. | Try the version in the first parent as a base. |

Git 2.56 prints `warning: redirecting to` for a URL with credentials. It does so with `git http-backend` too.

## Bytes of incremental and shallow fetches

Response bytes over git's, per command; git 2.56, v2, bitmaps off. Git keeps small pushes as loose objects and
searches deltas for every request, which is its best case.

| State | Commands | Total | Median | 90th percentile | Above 1.2 | Scripts above 1.2 |
|---|---:|---:|---:|---:|---:|---:|
| Random histories, with the ACK fix | 201 | 1.075 | 1.02 | 1.33 | 47 | 3 |
| Plus the tagged-tree fix, a repacked source and the scenarios | 254 | 0.997 | 1.00 | 1.08 | 9 | 2 |
| Random histories, plus first-parent bases | 219 | 0.972 | 1.00 | 1.10 | 8 | 0 |
| Whole suite, three versions, git 2.39 | 768 | 0.997 | 0.99 | 1.07 | 23 | 0 |
| Whole suite, three versions, git 2.56 | 760 | 0.980 | 1.00 | 1.08 | 25 | 0 |

The second row changes the workload too, so it does not show the fix's own gain:

- The source was a `git fast-import` pack, whose poor deltas a push reuses and packlog keeps until a repack. It is now
  repacked first. Pushes straight after an import still cost more: up to 1.36 for a script in the first row.
- The tag of a tree, and `tree:2` on incremental fetches, left the random scripts. In `tree:N` clones they made the object
  sets differ by trees and blobs that either client can fetch lazily. Scenarios cover tagged trees, and `tree:2` in a clone.

First-parent bases on a depth-50 clone of Redis change the bytes by under 0.01%, and the cold CPU time from 0.42 to
0.44-0.47 s (as pushed) and from 0.22-0.24 to 0.24 s (compacted).

At that point about 3% of the commands exceeded 1.2, the worst pack by 1.69, and the assertion was on each script's total.
The guess that only a delta search for each request would close the gap was wrong: see "The limit for each command" in
[fetch-deltas.md](fetch-deltas.md). The assertion is on each command again, two of three sources are no longer repacked,
and the random scripts have tagged trees and incremental `tree:2` again.

A `tree:2` client's trees and blobs are compared only after its clone, and a `tree:0` client's only until it fetches the
tag of a tree. Git then omits trees that packlog sends, and the client fetches them lazily; without that exception 5 of
24 seeds differed. Refs, commits, tags, `git fsck` and bytes are still compared.
