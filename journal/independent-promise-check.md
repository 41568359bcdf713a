# Independent check of the promises (model-labelled)

A checker that shares code with the server can share its mistakes. A reviewer that wrote none of the server therefore listed
the promises, wrote a second recorder and checker from scratch, and read the safety-critical packages.

## Method

The recorder is a Python program outside this repository. Its clients are stock git 2.39 (protocols v0 and v2) and the HTTP API.
Eight instances run with `--grace 0s` behind the balancer, on the embedded store with 10-30 ms of latency. Two more hold the
interrupted pushes.

| Part | Content |
|---|---|
| Traffic | Thin, forced, deleting and multi-ref pushes; API commits; clones with `fsck`; forks, renames, deletions, restores; protection changes; Git LFS; feed reads |
| Faults | SIGKILL with and without the cache, SIGTERM, SIGSTOP, cut-off instances, store restarts, outages of up to 14 s, and every request fault of the proxy |
| Collection | Three loops of `gc --grace 0s`; one namespace also has `--retention 0s` |
| End | 100 simultaneous API commits to new branches without faults; then cold instances, clones and `packlog verify` |

It searches for no linearization. The final event feed proposes an order, and every reply must fit that order within its
real-time interval. A push option identifies each push.

## Promises and results

| Promise | Checked as | Result |
|---|---|---|
| Durable | Every acknowledged update is in the final order, which a cold clone matches | holds |
| Visible; reads are fresh | Every listing and clone is a snapshot within its interval | holds |
| Ordered; decided at most once | Old values match; real-time order; no repeated or unrequested push | holds |
| Atomic | Applied updates equal the requested ones, with and without `--atomic` | holds |
| `ng` and "nothing changed" are final | Such a push never appears | holds; finding 1 for renames |
| Fetchable; packs are closed and self-contained | `fsck`, a fetch of every acknowledged commit in two repositories, `verify` | holds |
| Never refused for contention | Each rejection has a cause within its interval | holds |
| Collection is safe | An instance is paused for over 125 s after its upload, which is collected; its push is then accepted. A killed one's upload is collected. | holds |
| No gaps; checkpoints follow from the log | Only through `packlog verify` | holds |
| Protected refs | No deletion or unrelated commit while protected | holds |
| Fork, rename, restore; deletion is a log operation | Initial refs equal the source's; no push while frozen | holds; findings 2, 4 and 5 |
| Git LFS is durable, inherited and isolated | Downloads after uploads, forks, renames and restores; 404 elsewhere | holds |
| The feed is gap-free and identical | Every read is a prefix of the final feed | holds |
| Retention; a token reaches no other repository | Review | findings 2 and 3 |

Not checked: SSH, the event stream, token scopes, limits, rolling restarts without a failed push, and the purge of a secret.
SHA-256 repositories and tags were not in the traffic.

| Run, after the fixes | Operations | Accepted pushes | Instance faults | Violations |
|---|---:|---:|---:|---:|
| 200 s | 11,755 | 3,172 | 71 | 0 |
| 130 s | 7,466 | 2,069 | 48 | 0 |
| 125 s, with polling readers | 9,086 | 1,447 | 34 | 0 |

## Findings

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

## Can the checker fail?

Every run also checks 12 tampered copies of its record, one per verdict. All 12 were detected in each run above.

Tampering proved less than expected. A server changed to reuse a sync for 60 ms **passed** a 20 s run, because few listings
followed an acknowledgement that closely on a warm instance. With two readers that poll one instance each, it fails with 11 stale
listings and one missing Git LFS object.

Two alarms were false:

- A paused push ended with a broken connection. The recorder ran in an orphaned process group, and the stopped instance died of SIGHUP.
- Three clones showed refs that their name did not have. A v2 fetch follows a rename inside the server, as documented. Such a
  clone must now match the target's state within its interval.

## Repeat on the final code (model-labelled)

Another model, which had written neither the server nor this checker, ran it once on commit 5785eb4, for 125 s. **All 12 verdicts
held**, and all 12 tampered copies were detected. The record had 9,689 operations, with 1,603 accepted pushes, 432 rejected ones
and 41 with an unknown outcome. The faults included 26 SIGKILLs, 9 SIGTERMs, 9 pauses, 2 store restarts and 2 long outages.
Of 256 `gc` runs, five failed on connections that the faults reset, and one reported that its repository did not exist.
The items under "Not checked" remain unchecked.

After one more change to the server, the same recorder and checker ran once on ede8424: 15,032 operations, all 12 verdicts
passed, and all 12 tampered records were detected.

## After the changes to cold starts, commits and merges (model-labelled)

A model that wrote none of the server extended the recorder and checker, and ran them twice on commit 2cc853c, for 200 s each on
8 cores. **Neither run had a violation.** Both detected all 16 tampered copies of their record, one per verdict.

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

| Count | Run 1 | Run 2 |
|---|---:|---:|
| Operations | 18,436 | 20,014 |
| Pushes: accepted, rejected | 4,970, 578 | 5,010, 686 |
| Pushes: "nothing was changed", unknown outcome | 35, 144 | 24, 171 |
| SIGKILL, SIGTERM, SIGSTOP behind the balancer | 38, 17, 11 | 43, 15, 12 |
| Other restarts with empty caches | 96 | 84 |
| Faults in `latest` | 1,021 | 999 |
| Store restarts, outages of 14 s, periods of slow listings | 3, 3, 14 | 3, 3, 14 |
| Slots; those without a decision | 8,492; 2,605 | 9,332; 3,296 |
| Accepted merges and repacks | 754 | 750 |
| `gc` runs; those that failed, all on injected resets | 359; 9 | 352; 11 |

| Promise | Evidence in both runs together | Result |
|---|---|---|
| Durable | 9,980 acknowledged pushes are in the final order, which cold clones match | holds |
| Visible | 14,406 listings and 713 mirror clones are snapshots within their intervals | holds |
| Ordered; decided at most once | Every push in the feeds | holds |
| Atomic | Every push in the feeds | holds |
| `ng` and "nothing was changed" are final | None of 1,323 was applied | holds |
| Fetchable | `fsck` of every clone; 125 runs of `verify`, which replays the binary slots and compares the checkpoints | holds |
| Never refused for contention | 1,264 rejections, each with a cause | holds |
| Collection is safe | Two pushes paused for 130 and 135 s were accepted; two crashed ones' uploads were collected | holds |
| Protected refs | 119 changes of protection among the pushes | holds |
| Fork, rename, restore | 47, 106 and 20, and 101 deletions | holds |
| Git LFS | 620 intact downloads; 265 times 404 in another repository | holds |
| The feed is gap-free and identical | 393 reads | holds |
| A depth-1 clone has its tags | 341 clones | holds |
| Fetches during merges | 568 full, shallow, partial and incremental steps pass `fsck`; each completed history equals the writer's objects | holds |
| An old `latest` exposes no former repository | 50 requests, none served or accepted | holds |
| No instance panics | The instances' logs | holds |

Three deliberate faults, in builds of 3d042f4 that ran for 40 s, show that the traffic reaches the new code:

| Fault in the server | Detected as |
|---|---|
| A cold instance takes `latest` for the head | 9 failed verdicts, with 329 wrong listings or clones and one commit of a former repository |
| A clone skips its sync for tags | 17 clones without their tag |
| A rejection may use a sync that is 1 s old | 15 rejections without a cause |

The last one **passed** at first: API commits and stock git rarely reach an instance whose state is recent and yet lacks their
previous push. A client that posts prepared packs to `git-receive-pack` back to back was added. It is the only git client that is not stock git.

The replacement of whole copies by deltas is exercised lightly. A build of 2cc853c with a counter replaced 19 in 40 s, 12 of them in
instances, and passed all verdicts.

Not checked: paced slots, which need about 700 pushes a second; large packs; SSH; SHA-256; the event stream; token scopes;
limits; rolling restarts without a failed push; and the purge of a secret. A missing object is excused where retention is zero, or
where the repository was deleted meanwhile.

## Repeat on 9d03956: one false alarm (model-labelled)

A 200 s run on commit 9d03956 (11,198 operations) **failed the verdict on fetches during merges**, for one operation. A refetch in a
blobless clone ended during the fault phase with `curl 18 transfer closed` and `bad pack header`, which the checker classified as
corrupt data. The logs show a SIGKILL by the recorder instead. Three pushes lost their connections within 10 ms of that failure. One
instance's log ends 0.19 s before it, without a drain or a panic, and resumes with a start-up 0.55 s after it. No instance logged the
fetch's `POST`, although an instance also logs the responses that it aborts. This is an inference: the record has neither the times
of kills nor the instance that served a request.

The checker now exempts exactly that three-line message of git, and only during the fault phase. It does not match the message to a
kill, so it would also exempt a server's own abort at that point in that phase. Five new tampered copies must fail: a bad pack header
without `curl 18` (two forms), the message with an inflate error, the message with a failed `fsck`, and the message in a phase without
faults. On the **same record**, with no new run, all 16 verdicts hold and all 21 tampered copies are detected.

## Sixteen more verdicts (model-labelled)

A model compared the 16 verdicts with everything that the documentation promises, and added one for each of these. A verdict without an answered request fails.

| When | Added verdicts |
|---|---|
| During the faults | File reads through the API are fresh; an overwritten ref value survives `gc` and is restored; the event stream resumes without a gap; SSH; SHA-256; token scopes, patterns, expiry and signatures; two limits; slots never change; instances connect only to the store and start no process; the only conditional request is put-if-absent; instances stay ready; no token is logged |
| Afterwards | A purged secret leaves the bucket; stock git recovers a repository from the bucket's files; lost slots and `repair`; draining after SIGTERM |

The verdict on lost slots **failed** before 6bff550, on a fault that reading had found. The store lost slots 7 and 8 but kept the checkpoint of slot 8. Instances wrote
those slots again, and a cold one then loaded the old checkpoint, without an update that was acknowledged *after* the loss.

One run on c121f76, for 200 s with 24 instances behind the balancer, recorded 16,467 operations with 4,733 accepted pushes. 31 verdicts held, and **the one on fetches during
merges failed** for one operation. Its instance had logged 10 s of failed retries, and answered `the object store is unavailable; retry later`, as documented. Git then adds
`bad pack header`, which the checker took for corrupt data. It now exempts exactly that message, only in the fault phase, and only if an overlapping listing was refused as
unavailable too. A new tampered copy has the message outside an outage. On the **same record** all 32 verdicts hold, and every tampered copy is detected.
The author of that exemption also ran it; it has had no second review.

Still not checked: clock skew, paced slots, large packs, SSH certificates, TLS, the other limits, and the cost of an idle repository.
