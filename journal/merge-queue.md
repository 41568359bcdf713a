# Landing many branches on one ref

## Problem

An update of `main` depends on the previous one and takes at least three round trips. 100 one-file branches took 90 s with git, and 30 s by
racing API commits. 300 calls arrive on different instances, so batching inside one instance gains almost nothing.

## Options

Only the last was built. The others failed on paper.

| Option | Fault |
|---|---|
| A merge operation that the writer of a slot carries out | The state machine would read objects, and one large merge would delay every push |
| Requests in the bucket, and a results object beside them | Two writes without atomicity: after a crash between them, a squash is applied twice |
| "Merged" means "is an ancestor of the ref" | Not true of a squash, and a request that got `conflict` could be merged later |
| Each request is valid for one value of the ref | Safe, but a call stores its request again after each batch, and a slow one can miss them all |
| **Requests in the bucket, outcomes in the push** | |

## What keeps a request from applying twice, or too late

| Hazard | Rule |
|---|---|
| Two calls merge the same requests | Each has read every change of the ref since the request's slot, and its push requires that there is no newer one |
| A batch of conflicts leaves the ref as it is, so that precondition does not order it | Such a push sets `EmptyMergeSlot`, which later merges check. Counting it as a change of the ref would reject a user's concurrent push. |
| The ref is rolled back while the author is paused or dead | A request from before a deletion or a non-fast-forward update is obsolete |
| Its source was purged | Other calls ignore a request from below the validation floor |
| One request makes the batch fail | The call tries again with only its own. If that is invalid too, it logs the refusal, since another call could have merged it on another tip. |
| The call with the oldest request is dead | The next waits 1.5 s, and then merges that request too |

The tests pause a call before each of its store requests in turn, while other calls merge, conflict or roll back.

Reads would dominate a batch: 300 sources in 300 packs, one round trip each. So each source is first merged by itself and concurrently, without
comparing files, which fills the cache. A source in a fork is copied first by a push without a ref update, so that the merging instance reads one repository.

A wrong assumption: the call's state would have those copied objects. Only the test with a real fork found that it had not.

A model-labelled review found two faults in idempotent merges. A purge deleted the stored first copy, so a retry after a rollback and a purge was merged
again; that key now has a fixed lifetime, and no message. And a copy was told `merged` after the repository had been deleted and its name reused.
The commits that were copied from a fork also stayed for ever after a squash, so such a copy now makes a pruning due.

## Figures

`packlog-bench land`: the time until all 300 calls have their answer, on 200 cold instances and a busy machine. The branches edit overlapping files, so about two thirds conflict.

| Change | Seconds |
|---|---|
| First version | 4.8 |
| A waiting call reads no objects | 2.8 and 3.4, but 15.9, 16.2 and 16.7 |
| The search for merge bases preloads the sources of recent merges | 2.1, 2.2, 2.4, 2.4 |

In the slow runs one batch had decided everything. A call with a conflict then repeated its merge for the paths, and read the 300 second parents, each in its own pack, one after another.
The preload is now part of every walk's read-ahead, with a test of its round trips ([merge-histories.md](merge-histories.md#sources-of-recent-merges)).
