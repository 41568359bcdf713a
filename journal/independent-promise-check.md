# Independent check of the promises (model-labelled)

A checker that shares code with the server can share its mistakes. Models that wrote none of the server therefore listed the
promises, and wrote a second recorder and checker from scratch. Another one, which wrote neither, reviewed them and ran them on the
release's code. **All 32 verdicts held in each of its three runs.** One later run, after a change to sweeps, **failed verdict 31**; see [other runs](#other-runs).
That scenario was wrong and was [replaced](#the-replaced-repair-scenario); two runs of the same code then held all 32.

## Method

The recorder is a Python program outside this repository. Its clients are stock git 2.39 (protocols v0 and v2, HTTP and SSH), the HTTP API,
and one that posts prepared packs. 24 instances run with `--grace 0s` behind the balancer, 20 of them with very small caches, on the embedded
store with 10-30 ms of latency. Five more hold interrupted pushes, start cold, or are never restarted. Everything shares 8 cores.

| Part | Content |
|---|---|
| Traffic | Thin, forced, deleting and multi-ref pushes; API commits; clones with `fsck`; forks, renames, deletions, restores; protection changes; Git LFS; the feed and its stream |
| Faults, for 200 s | SIGKILL with and without the cache, SIGTERM, SIGSTOP, cut-off instances, store restarts, outages of up to 14 s, slow listings, an outdated or damaged `latest`, and every request fault of the proxy |
| Collection | Three loops of `gc --grace 0s`; one namespace also has `--retention 0s` |
| End | Two bursts of 100 API commits to new branches, one with slow listings; then cold instances, clones and `packlog verify` |

It searches for no linearization. The final event feed proposes an order, and every reply must fit that order within its
real-time interval. A push option identifies each push.

## The release's runs

Three runs were made, one after the other, on a machine that also ran other tests. The recorder and checker did not change between them.
The commit of runs 2 and 3 differs from that of run 1 by one change to `verify`.

| Count | Run 1, 05063ea | Run 2, fe427e4 | Run 3, fe427e4 |
|---|---:|---:|---:|
| Verdicts that held | 32 | 32 | 32 |
| Operations | 16,526 | 18,891 | 18,515 |
| Pushes: accepted, rejected | 4,961, 563 | 4,947, 613 | 5,639, 571 |
| Pushes: "nothing was changed", unknown outcome | 20, 57 | 45, 101 | 37, 56 |
| SIGKILL, SIGTERM, SIGSTOP behind the balancer | 43, 18, 13 | 38, 15, 14 | 45, 19, 12 |
| Other restarts with empty caches | 93 | 87 | 97 |
| Faults in `latest` | 939 | 959 | 947 |
| Store restarts, outages of 14 s, periods of slow listings | 3, 3, 14 | 4, 3, 14 | 3, 3, 14 |
| Slots; those without a decision | 8,381; 2,715 | 10,086; 4,094 | 9,791; 3,161 |
| Accepted merges and repacks | 749 | 751 | 863 |
| `gc` runs; those that failed, all on connection resets | 332; 12 | 357; 13 | 373; 11 |

The evidence is the sum of the three runs. The first eight verdicts cover the five [guarantees](../docs/guarantees.md) and the finality of a rejection.

| # | Verdict | Evidence |
|---:|---|---|
| 1 | Durable | 15,547 acknowledged pushes are in the final order, which cold clones match |
| 2 | Visible | 20,744 listings and 1,178 mirror clones are snapshots within their intervals |
| 3 | Ordered | Old values match; real-time order; no repeated or unrequested push |
| 4 | Atomic | Applied updates equal the requested ones, with and without `--atomic` |
| 5 | `ng` and "nothing was changed" are final | None of 1,849 was applied |
| 6 | Fetchable | `fsck` of every clone; 2,106 fetches by ID; 180 runs of `verify` |
| 7 | Never refused for contention | 1,747 rejections, each with a cause; every commit of the final bursts was accepted |
| 8 | Collection is safe | Three pushes were paused for 125 to 128 s, lost their uploads to `gc`, and were accepted; three crashed ones' uploads were collected |
| 9 | Protected refs | No deletion or rewind while protected, over 194 changes of protection |
| 10 | Fork, rename, restore, deletion | 77, 151, 26 and 159 |
| 11 | Git LFS | 1,025 intact downloads; 432 times 404 in another repository |
| 12 | The feed is gap-free and identical | 541 reads |
| 13 | A depth-1 clone has its tags | 441 clones |
| 14 | Fetches during merges | 808 full, shallow, partial and incremental steps pass `fsck`; each completed history equals the writer's objects |
| 15 | An old `latest` exposes no former repository | 81 requests, none served or accepted |
| 16 | No instance panics | The instances' logs, which also have no status 500 |
| 17 | File reads through the API are fresh | 208 reads |
| 18 | An overwritten ref value survives `gc` | 210 restores and reads |
| 19 | The event stream resumes on any instance | 3 streams equal their final feeds |
| 20 | SSH | 215 commits were pushed, and fetched whole from a random instance |
| 21 | SHA-256 | 96 pushes were listed |
| 22 | Token scopes, patterns, expiry and signatures | 1,897 requests had the expected status |
| 23 | Limits on ref names and push options | 340 refusals that mention the limit |
| 24 | Slots are never rewritten or deleted | Hashes taken every 3 s equal the final ones |
| 25 | Instances connect only to the store, and start no process | 272 samples of sockets and child processes |
| 26 | The only conditional request is put-if-absent | The headers of every request through the proxy |
| 27 | An instance stays ready in outages, and recovers without a restart | 584 requests |
| 28 | No token or store secret is logged | The instances' logs |
| 29 | A purged secret leaves the bucket | 3 purges |
| 30 | Stock git and `packlog log` rebuild a repository from the bucket's files | 6 repositories |
| 31 | `repair` restores lost slots; an update after the loss survives | 9 scenarios |
| 32 | SIGTERM drains | 9 instances accepted 20 commits each, and exited with 0 |

Verdicts 29 to 32 run after the faults, without other load.

The checker excuses a missing object where retention is zero, or where the repository was deleted meanwhile. That applied twice, and both
were traced in the record. In run 1 the repository was deleted between a listing and its fetch. In run 3 a forced push discarded the advertised
commit, and `gc --retention 0s` ran before the clone failed with `not our ref`.

### Not checked

- Clock skew, loss of machines and power cuts, which [scale](../docs/scale.md) and the [simulation](../internal/dev/simulation/README.md) cover.
- Paced slots, which need about 700 pushes a second; large packs and multipart uploads; MinIO.
- SSH certificates, key rotation, TLS, the other limits, stock git-lfs, other git implementations, and the cost of an idle repository.
- During the faults, a request may fail with a 5xx or a transport error without violating a verdict. Only the final bursts show that contention alone causes no such failure.
- Gaps, checkpoints and the closure of live packs are checked by `packlog verify`, which is the server's own code.
- Verdicts 24 and 25 sample, so they would miss a short-lived connection or process, or a slot rewritten before its first hash.

## Can the checker fail?

Every run also checks 38 tampered copies of its record, at least one per verdict. All were detected in the three runs. For verdicts 17 to 32
that shows only that an unexpected answer is reported; each of them also fails if none of its requests was answered.

Tampering proved less than expected. A server changed to reuse a sync for 60 ms **passed** a 20 s run, because few listings
followed an acknowledgement that closely on a warm instance. With two readers that poll one instance each, it fails with 11 stale
listings and one missing Git LFS object.

Three deliberate faults, in builds of 3d042f4 that ran for 40 s, show that the traffic reaches cold starts, tags and rejections:

| Fault in the server | Detected as |
|---|---|
| A cold instance takes `latest` for the head | 9 failed verdicts, with 329 wrong listings or clones and one commit of a former repository |
| A clone skips its sync for tags | 17 clones without their tag |
| A rejection may use a sync that is 1 s old | 15 rejections without a cause |

The last one **passed** at first: API commits and stock git rarely reach an instance whose state is recent and yet lacks their
previous push. A client that posts prepared packs to `git-receive-pack` back to back was added. It is the only git client that is not stock git.

The replacement of whole copies by deltas is exercised lightly. A build of 2cc853c with a counter replaced 19 in 40 s, 12 of them in
instances, and passed all verdicts.

## False alarms, and the two exemptions

| Alarm | Cause | Change |
|---|---|---|
| A paused push ended with a broken connection | The recorder ran in an orphaned process group, and the stopped instance died of SIGHUP | None to the checker |
| Three clones showed refs that their name did not have | A v2 fetch follows a rename inside the server, as documented | Such a clone must match the target's state within its interval |
| Verdicts 1 and 19 in a 25 s trial of the extended recorder on 0d10367 | Inferred from its output: an SSH push was sent after the final feed had been read, and the stream's heartbeats were counted as events | The push precedes the feed; a message without data is no event |
| Verdict 14 on 9d03956 | A SIGKILL before the pack header | First exemption |
| Verdict 14 on c121f76 | A store outage before the pack header | Second exemption |

Git prints `bad pack header` whenever a response ends before the pack, and the checker took that for corrupt data. After each exemption the
**same record** was judged again, with no new run, and every verdict held. **Neither exemption applied to any operation of the release's runs.**

**A truncated response.** A refetch in a blobless clone ended with `curl 18 transfer closed`. Three pushes lost their connections within 10 ms of it.
One instance's log ends 0.19 s before it, without a drain or a panic, and resumes with a start-up 0.55 s after it. No instance logged the fetch's `POST`.
The kill is an inference: the record has neither the times of kills nor the instance that served a request. The checker exempts exactly that three-line
message, only during the faults. It would also exempt a server's own abort at that point. Five tampered copies must still fail: a bad pack header
without `curl 18` (two forms), and the message with an inflate error, with a failed `fsck`, and in a phase without faults.

**An outage.** An instance logged 10 s of failed retries, and answered `the object store is unavailable; retry later`, as documented. The checker exempts
exactly that message followed by `bad pack header`, only during the faults, and only if an overlapping listing was refused as unavailable too.
A model that did not write this exemption reviewed it, and found it narrow:

- The server sends that text for `objstore.ErrUnavailable` alone. Any other internal error gives `could not read the repository`, which still fails.
- Refused listings covered 23 s of that record's 203 s of faults. The fetch took 10.8 s and overlapped one such period.
- Eight changed copies of the operation each failed the verdict: the text for an unreadable repository; the bare `bad pack header`; an added inflate error;
  an added missing object; a failed `fsck`; each of the two phases without faults; a time outside an outage.
- The listing may be of any repository on any instance. An instance that finds a lost slot also reports `ErrUnavailable`, so that would be exempt during an
  outage. No instance logged a lost slot in the release's runs.

## Findings

These come from the first review of the safety-critical packages.
Reading found all five, and the recorded runs none. Each has a regression test that failed before its fix.

| # | Fault | Fix |
|---|---|---|
| 1 | A store failure after a rename's freeze gave 503, "nothing changed", with the repository frozen | It gives 504, `outcome_unknown` |
| 2 | **Data loss.** After a restore to an earlier slot, `gc NAME` with default retention pruned the later ref values at once, because no push had discarded them | Nothing is pruned within the retention period of a repository's creation |
| 3 | **Leak.** An instance with outdated state took a blob of a deleted repository as a thin base. Revalidation skipped blob bases, so the blob entered the name's next repository. | Bases read below the validation floor must still exist |
| 4 | A restore to a slot before the first push left the object format undecided beside live packs | The format is that at the deletion |
| 5 | A fork lost an undecided format | It is copied |

A fetch by ID may use state that is 10 s old, and so serve a deleted or renamed repository's objects. None of the five guarantees
forbids that, since listings are fresh. The page on access claimed more, and now states the limit.

Reviewed without a finding: verdict delivery across checkpoints, shared syncs, fences and pins, the rescue of condemned objects,
validation against replaced packs, Git LFS volumes, and the keys of the derived-object and fetch caches.

Verdict 31 **failed** before 6bff550, on a sixth fault that reading had found. The store lost slots 7 and 8 but kept the checkpoint of slot 8. Instances wrote
those slots again, and a cold one then loaded the old checkpoint, without an update that was acknowledged *after* the loss.

## Other runs

| Commit | Faults | Operations | Accepted pushes | Verdicts |
|---|---:|---:|---:|---|
| After findings 1 to 5 | 200 s | 11,755 | 3,172 | 12 of 12 |
| The same | 130 s | 7,466 | 2,069 | 12 of 12 |
| The same, with polling readers | 125 s | 9,086 | 1,447 | 12 of 12 |
| 5785eb4 | 125 s | 9,689 | 1,603 | 12 of 12 |
| ede8424 | | 15,032 | | 12 of 12 |
| 2cc853c | 200 s | 18,436 | 4,970 | 16 of 16 |
| 2cc853c | 200 s | 20,014 | 5,010 | 16 of 16 |
| 9d03956 | 200 s | 11,198 | | **15 of 16**; 16 with the first exemption |
| c121f76 | 200 s | 16,467 | 4,733 | **31 of 32**; 32 with the second exemption |
| f8582c6, after the sweep backoff | 200 s | 18,121 | 5,173 | **31 of 32**; no exemption added |
| db8f270, the same code, with the replaced `repair` scenario | 200 s | 20,234 | 5,568 | 32 of 32 |
| 71bbdfe, with the corrected order of scenarios | 200 s | 18,768 | 5,581 | 32 of 32 |

On f8582c6, `repair` and `verify` exited with 5 after slot 4 was deleted; no ref was missing. The inferred cause is a race in the scenario: with `--grace 0s`
a sweep may collect the upload that `repair` needs, and `repair` is documented to work only within the grace period. That upload was written under 0.2 s into
a sweep interval. The record has neither the error message nor the bucket. A separate reproduction with `--grace 0s --sweep-interval 1s` gave the same
exit codes in 3 of 3 trials, on both f8582c6 and fe427e4. With `--grace 1h`, or without a sweep, both commands succeeded in 3 of 3 on f8582c6.

The runs on 2cc853c followed changes to cold starts, commits and merges, for which the recorder was extended:

| Change or gap | Added |
|---|---|
| The `latest` checkpoint | Up to four times a second one is replaced by a saved version, deleted, truncated, or has a bit flipped. An instance restarts empty in a loop, and its first request is a listing, a clone or a commit. |
| A name is used again | A repository is deleted or renamed, and usually created again. An empty instance finds the former `latest`, and is asked to serve or reference the former commit. |
| Rejections reuse a sync; uploads start from older heads | Chains of dependent pushes go to polled and idle instances, with no listing between them |
| Empty slots | A relay adds 0.2 to 1.2 s on average to listings, among bursts of 30 commits. At the end, 100 commits with slow listings and no other fault must all be accepted. |
| Merges | Thin edits, reverts and merge commits with skewed dates, in a repository with over 300 refs that only the instances maintain. `verify` runs before its first `gc`. |
| Small caches | Half of the balanced instances have 256 KiB of memory cache, 4 KiB of state cache, and at most 1 MiB of disk cache |
| Tags | An annotated tag is pushed after the instances have cached its commit, and then `git clone --depth 1` runs |
| The checker ignored git's "repository not found", the ID that an API commit returns, and panics | All three are checked |

## The replaced `repair` scenario

After the failure on f8582c6, the recorder was changed to restart all instances with `--grace 1h`, the default, for verdict 31, and with `--grace 0s`
afterwards. It also prints the output of `repair`. The checker, the deleted slots and the expected results did not change. A model that wrote neither
the server, the check nor this change reviewed it (model-labelled).

| Question | Judgement |
|---|---|
| Was the old scenario wrong? | Yes. [Maintenance](../docs/maintenance.md) promises `repair` only within the grace period, which was zero, and documents exit code 5 when the uploads are gone. Its earlier passes depended on no sweep collecting them first. |
| Did that cause the failure? | Probably, but it remains an inference. The timing and the reproduction fit, and the only code change since the passing runs is the sweep backoff. No instance logged a collection of that repository, and the bucket was not kept. |
| Is the new scenario as strict? | For `repair`, yes: `repair` and `verify` must exit with 0, and every acknowledged ref must exist, with sweeps still on. Neither version tests the end of the grace period. |
| Do the restarts hide a panic or a logged token? | No. Logs are opened for appending and read after the last probe. The listing on the never-restarted instance precedes the restarts. |
| Did it weaken anything else? | **Yes, twice.** The scenario without `repair` (an update after the loss survives) has no grace condition, yet no longer ran beside zero-grace sweeps. And verdict 32 drained instances that had only just started. |

The check ran once with the change as first written, on db8f270, which differs from f8582c6 only in Markdown files. All 32 verdicts held, and each
detected its tampering. `repair` rebuilt slot 4, and slots 7 and 8. No instance logged a status 500.

The reviewer corrected both weaknesses after that run had started: the scenario without `repair` and verdict 32 now precede a single restart with `--grace 1h`.
A model that wrote part of the server read that correction, and ran the whole check once with it on 71bbdfe, whose code differs from f8582c6 only in comments. All 32 verdicts held.

## Release 0.2.0: the commit and read paths

A model that wrote none of the code read the mechanisms that 0.2.0 added to these paths, and ran directed experiments on them. It checked the
five [guarantees](../docs/guarantees.md), the ten [invariants](../docs/commit-protocol.md#invariants), and what the manual says of overload, repair and upgrades.
It wrote the fixes too, so those have had no independent review.

### Findings

Each has a test that failed before its fix. Neither the simulation nor the chaos run can reach them: they have no old release, no repair and no full spool directory.

| # | Fault | Found by | Fix |
|---|---|---|---|
| 1 | In a rolling upgrade, a push on a new instance waited for as long as a combiner of 0.1.0 stayed busy. It followed that combiner, which cannot read its upload. | Reading the follower's timeouts | A slot of version 1 has no mark, and a lost race is followed by races with an empty slot |
| 2 | The backlogs of slow clones filled the repository's share of `--spool-size`, and pushes above 1 MiB got status 503 | The server's log in the overload experiment | A backlog stops growing at half of `--spool-size` |
| 3 | `repair` left the tail, which still held the lost slots. If a rebuilt slot differed, instances that served a push had other refs than the rest. | Reading | `repair` deletes the tail first |

The first took three attempts. The table has the seconds for one commit on a new instance, beside three old ones, at 30-80 ms of store latency.
A figure with ≥ ended only when the load did.

| Clients of the old instances | 15 | 40 | 64 |
|---|---|---|---|
| Before | ≥ 22 | ≥ 22 | |
| Ignore the marks of version 1 | 0.6 | 1.2, 6.9 | 15, ≥ 22 |
| Also race with an empty slot, which needs no state | 0.6 | 0.9, 1.2 | 0.8, ≥ 12, ≥ 12 |
| Also send it four times, and go on at the first reply | 0.8, 0.8 | 0.7, 1.6 | 0.8 to 4.2 in 6 runs |

A combiner that writes back to back learns of its slot first. A rival that advances by one slot per request never closes that gap.

### Changed tests

| Change | Judgement |
|---|---|
| The simulation compared checkpoints after decoding them | Weaker: it would accept stored bytes that the decoder ignores. It compares the stored bytes again. |
| Two fixtures of `git/object` gained a newline | As strict. Git cannot parse the old ones, and a new test requires the same answer as git on both forms. |
| `commitload` replaced the contention tests of `repolog` | Their limits on slots and requests remain, and latency has limits too. The two crash cases had lost their least number of completed pushes, which is back. The test of version 1's manifests in keys went with that mechanism. |
| The simulation exempts `join_rename` from preconditions | Right: that operation changes nothing. The same commit added a check that no copy of a successful rename is refused. |
| `TestEveryActiveKeyVerifiesTokens` copies `HeldSince` | As strict. The field is new, and has a test of its own. |
| `TestHAProxyRetryGetsTheVerdictOfTheFirstCopy` | Stricter: it now requires that the push has no answer before the fault |
| `TestLongStringsAreDecodedAsStrictlyAsShortOnes` moved | As strict. It compares with the plain decoder instead of a literal, and gained a case. |

Seed 2307 fails on 3449501, where the redirect of a rename is decided as a duplicate, and passes with only 54e4ac5 applied. Other seeds later showed a second way to that failure, which 33610e9 closed.

### The final check

| Check | Commit | Result |
|---|---|---|
| Simulation, seeds 50,001 to 52,000 | 84b6113 | **Seeds 50031 and 50391 exhausted the memory**, which ended two of the eight processes |
| The same seeds | 6e696ef with the fix below | All pass |
| `packlog-bench chaos --duration 3m` | 84b6113; 3b31867 | No violation in 71,761 and 86,785 operations |
| 24 writers on cold and warm logs while ref tables are replaced, with pauses; half of the runs without digests as ETags | 84b6113 | 40 runs: each read was fresh, and each state equals the replay |
| 54 requests and commands on 20,000 refs, each in a new process, with ref-limited tokens among them | 84b6113 | No panic, and no ref read as absent |
| Stock git fetches across forward deltas, with merges, reverts, depths and filters | 84b6113 | 268 pass `fsck` |
| 1,440 API commits through both releases at once, with zero grace | 84b6113 | All 935 acknowledged ones are in the clone. 0.1.0 answered 419 with 500, of which none was applied, and 86 with `outcome_unknown`. |
| One commit beside a busy combiner of 0.1.0 | 84b6113 | 0.7 to 4.3 s in 4 runs |
| 300 slow clones and 30 stalled pushes on 256 MiB | 84b6113 | All 307 other pushes were accepted, the small ones within 0.6 s. No lease remained. |

In both seeds a probe was paused for days while the later slots had been read. The policy probed those again at each interval, which sends no
request but allocates, and the simulation runs without garbage collection. 3b31867 sets no timer in that state.

| Guarantee | Evidence in the second chaos run, with 30 kills of instances, 15 long pauses, 2 kills of the store and 2 outages |
|---|---|
| Durable and visible; ordered and atomic | 23,132 accepted pushes and 39,313 listings are linearizable, and 5,602 comparisons match the exact model |
| Fetchable | 6,068 fetches were hashed whole |
| Never refused for contention | 6,850 rejections have a cause. The checker excused 172 more, as it does for a purged parent or "nothing was changed". |
| Collection is safe | All of that with zero grace, beside 14 killed and 10 paused collectors |

This used the project's own recorder and checker. The independent recorder of 0.1.0 was not run again. The orders of events in the tip hint, the change lists
and the sharded uploads were checked by reading, and by the existing tests.

### Left as it is

- Pushes above 1 MiB queue for memory behind their repository's clones. Among 300 slow clones on 256 MiB, 12 completed in 25 s, beside 1,230 small ones.
- `repair` could take a lost slot's exact bytes from the tail, and does not.

## Release 0.2.0: merges, revocation, idempotency and memory

Another model that wrote none of the code read the changes since 0.1.0. Of each mechanism it asked what happens if its author stops, and resumes
after a deletion, rename, fork, repack or purge. It wrote the fixes too, so those have had no independent review.

### Findings

Each has a Go test. The last column says where the fault was seen before its fix.

| # | Fault | Fix | Seen in |
|---|---|---|---|
| 1 | A revoked token's API write or Git LFS upload was applied if its body was slow: status 201, 11 s after the revocation | Access is checked again after the body. A request ends at most 1 h after its token expires. | Test, cluster |
| 2 | **Data loss.** Merging a fork's branch left its Git LFS objects behind, so a clone's checkout failed | The merge copies them | Cluster |
| 3 | A keyed copy of an applied merge got 409 or 404 after a rename or deletion | It gets `outcome_unknown` | Cluster |
| 4 | A keyed copy of an applied push that failed was told "nothing was changed" | Its outcome is unknown | Reading |
| 5 | A keyed copy of a reverted push was told to run the same push again, which cannot succeed | It is told to use a new key | Test, cluster |
| 6 | `restore-ref` held memory while its push waited for more, which can deadlock | It releases the first reservation | Reading |
| 7 | Merges, diffs, commit pages, events, forks, renames and archives did not reserve their memory | See below | Cluster |
| 8 | If a read of the tail spanned an outage and the listing failed, an early probe applied a slot on top of a lost one, which was then never detected | Suspect slots are looked for when the probe is sent | Test |

The table has the peak resident memory (`VmHWM`) of `packlog serve --memory-limit 512MiB`, from one run each.

| Concurrent requests | Before | After | Response now |
|---|---:|---:|---|
| 1 merge of 300 sources in a directory of 20,000 files | 1.78 GB | 400 MB | 400: the result exceeds 128 MiB |
| 2 pages of 100 commits with messages of 3 MB | 1.55 GB | 41 MB | 413 |
| 6 diffs of a file of 2 million lines | 872 MB | 102 MB | 200; above 500,000 lines a file is not compared by line |
| 1 merge of that file | 330 MB | 145 MB | 200, with a conflict for the same reason |
| 16 pages of events with 100,000 refs | 621 MB | 238 MB | 200 |
| 16 forks of 100,000 refs | 748 MB | 288 MB | 201 |
| 6 archives of 300,000 paths | 513 MB | 208 MB | 200 |

Two later optimizations each dropped the reservation of commit pages. The test now covers a later page, and a page whose tip is small.

Read without a finding: preconditions and forgotten deletions, the tip hint, sharded uploads, ref tables, narrowed advertisements,
clone packs, import and the rolling upgrade. Those verdicts rest on reading and on the existing tests.

These held with stock git and curl on a cluster of a5481c8: empty and misspelled claims are refused; `git apply` of a `diff` with
binary files, type changes and a submodule gives the tree of `git merge-tree`, as does the merge; racing copies of a keyed push both get `ok`;
an import keeps the default branch and catches up; a reused name exposes no former event or commit; a subject's revocation took 6 s; SIGHUP drains.

### Left as it is

- Over SSH, a negotiation of protocol v0 holds its reservation while it waits for the client.
- A repository's restore reserves no memory. A page of events reserves by the current number of refs, which is too little after a mass deletion.
- A warm instance may serve a purged commit by ID from its caches for up to 10 s. One attempt did not reproduce that.
- Repeating a `PATCH` with more than 500 protection patterns gets 400, because the limit applies to the sum and not to the union.

## Release 0.2.0: the final code (model-labelled)

A model that wrote none of the code read the server's changes from bcbe6e0 to 36731de, and then ran 36731de under faults. **No run violated a guarantee.**
It wrote the four fixes too, so those have had no independent review. Each has a Go test that failed before it.

| # | Fault | Fix |
|---|---|---|
| 1 | **Leak.** The repack of a renamed repository keeps every object. If it was planned between a purge's `Condemn` and `Retire`, and submitted afterwards, the purged objects were live again. | No `Condemn` is submitted for a state with condemned packs |
| 2 | Any pusher could send the option that marks an import. The next import would overwrite that ref without `--force`, or fail to delete it if it is protected. | A push with that option is refused |
| 3 | A signed token with a duplicate claim was accepted, with the last value | It is refused |
| 4 | Two speculative reads for the onset of a burst raised a pruning from 26 GETs to 28 | They need a push or a combiner |

### Random load

Three runs of `packlog-bench chaos` recorded 173,091 operations: seeds 8101 and 8102 for 150 and 120 s, and 8103 for 90 s on MinIO. Instances were killed 53 times,
paused 28 times for long and cut off 27 times. The store had 4 kills and 3 outages.

| Guarantee | Evidence |
|---|---|
| Durable and visible; ordered and atomic | 30,766 accepted pushes and 52,858 listings are linearizable |
| Fetchable | 7,924 fetches were hashed whole. One more got `not our ref` in the repository with zero retention. |
| Never refused for contention; a rejection is final | 9,072 rejections have a cause, and none was applied. 205 more named a missing object, all in the repository with zero retention. |
| Collection is safe | All of that with zero grace, beside 29 killed and 17 paused collectors |
| An abandoned attempt undoes nothing | 44,737 comparisons match the exact model |

`burst-faults --haproxy` accepted and verified 300 of 300 pushes on 200 instances, of which 30 failed. The simulation passed 1,000 seeds from each of 710,000, 720,000
and 730,000. It detected 45 of its 46 mutations. With "checkpoint skips a verdict", the committer repeated an empty proposal without a store request, so virtual time
stopped and no check ran. That mutation now also sleeps after an empty proposal, and is detected. The sleep alone fails no check in 100 seeds.

### Directed experiments

These used stock git, the API and real processes. Each interruption came after a store write and before its reply. `verify`, a clone and `fsck` checked the repositories.

| Experiment | Cases | Result |
|---|---:|---|
| An import that replaces the default branch is paused or killed; meanwhile that branch or the setting changes, also back, or the name is reused | 10 | It applied wholly in the 2 cases without a change, and otherwise not at all |
| A merge of a fork with a Git LFS object is paused; meanwhile the target is renamed or created again | 6 | It applied only without a change. The name's next repository has neither the commit nor the object. |
| A purge of a renamed repository with a fork is paused or killed at four kinds of writes, and repeated | 8 | It named the fork, and exited with 0 once no key held the secret |
| The repack of a renamed repository is paused across a purge | 3 | No key holds the secret |
| A push is paused for 125 s beside `gc --grace 0s` | 1 | Accepted |
| An instance is paused during an advertisement while another accepts a push | 195 | Its next listing has the push |
| Three clones of 70 MiB among API commits, with resets and pauses, and then a restart of the store's endpoint | 1 | Whole clones; 34 of 34 commits |
| SIGTERM during a push, to a process that has executed itself again | 1 | `ok`, and exit code 0 |
| A bucket of 0.1.0 with a fork, a rename, a deletion, SHA-256 and Git LFS | 5 | Equal refs; intact after further pushes and a collection |

### Replaced tests

| Test | Verdict |
|---|---|
| `commitload` | As strict: no limit rose, and more seeds are pooled. Only the run under the race detector checks no limit. |
| `burstmodel` | Was weaker: p99 had replaced the maximum, which is at most 1.46 R over 15 seeds. Its limit of 1.75 R is back. The sustained case keeps its rate and limit per push, for 15 s instead of 60. |
| `TestSeedGivesTheSameTraceTwice` | Was weaker. Half of the seeds must again [repeat within three runs](deterministic-replay.md). |
| Stalls in the chaos run | Stricter: they include the held reply, and reach later writes |
| `odb` | As strict without the race detector, which runs 6 of 40 seeds |
| `uploadpack` | The same comparisons. The long run has 18 seeds instead of 36, and a client's earlier clone comes from packlog instead of git. |
| `packlog-bench` | The same assertions; five workloads run on one instance instead of three |

### Not checked

The independent recorder of 0.1.0 was not run again. No run with real processes was aimed at paced slots or a throttled log, or used a store with TLS.

## Storage format 4 (model-labelled)

A model that wrote none of the code ran the unchanged reproduction scripts and two recorders on a heavily loaded machine. **It found no regression, lost write or stale read.** No failed run was repeated.

**Scripts.** On 03c6560b and again on 9eca0196, 337 of 345 pass. The other eight fail on 36043081 too: five on the size or duration of fetches, MinIO's partial slot,
a push that a proxy resends, and the merge of a source whose withdrawal is killed. Six that failed there now pass: five on losses, and the push of a ref-limited token.

| Recorder | Commits | Store | Runs | Record |
|---|---|---|---:|---|
| Independent, 120 s | 821e07ba, 9eca0196 | embedded | 4 | 18,516 writes (14,741 acknowledged), 19,173 reads, 177 faults |
| | | MinIO | 2 | 6,470 writes (4,903 acknowledged), 6,754 reads, 68 faults |
| `packlog-bench chaos`, 90 s, seed 9101 | 821e07ba | embedded | 1 | 34,074 operations, no violation |
| The same, seed 9102 | 821e07ba | MinIO | 1 | 22,101 operations, no violation |

Two independent runs had ref tables, and one damaged the slots of every busy repository. They also covered 19,203 webhooks, 128 snapshots and 33 purges of an object.
The one run with planted violations detected 47 of 47. All six reported some of these findings:

| Finding | Count | Class |
|---|---:|---|
| Status 500 until a damaged slot was repaired | 45 | Known |
| A resent or delayed write without a key applied late | 30 | Known. The recorder caused 27. HAProxy resent three from a stalled instance, and the logs show that they arrived after the change. The checker had attributed one of those to a stall of over 5.5 s. |
| A token with a future `iat` outlived its revocation | 29 | Known |
| A valid write was refused as late | 20 | Known. Each overlapped a pause or partition. |
| A purge exited with 1, because its name changed | 10 | Documented |
| The write rate was exceeded | 5 runs | Known: the double burst |
| A clone took over 10 s behind HAProxy | 2 | Known. Each overlapped a long pause or partition. |
| A filtered feed or stream had an extra event | 10 | Outdated check: each is a `reset` |
| A Git LFS object got 404 | 7 | [Newly outdated check](replaced-checks.md#the-independent-recorder): `purge --all-unreachable` had removed it |
| A merged source was kept | 6 | Outdated check: the target was rewound each time |

**Not checked.** These workloads have small packs and low rates, so they are not aimed at promotions, paced syncs, paced deletions or pushes that omit stored objects.
Only the scripts run `recover`. A passing script was not checked for a fault that no longer takes effect.
