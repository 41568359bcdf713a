# Leads on contents, merges and webhooks

Independent model tests of clients, connectors and changes left these leads. Those that were bugs have their own files.

| Lead | Result |
|---|---|
| A stored pointer comes under `filter=lfs` | [Fixed](lfs-attributes-filter-stored-pointer.md) |
| Dead HTTP/1.1 connections delay a webhook by 96 s | [Fixed](webhook-retries-take-dead-connections.md) |
| Timeouts take every connection, and starve later pages of a sweep | [Both fixed](webhook-timeouts-delay-other-repositories.md) |
| A merge gets 404 after its fork's name is reused | [Fixed](merge-confuses-fork-with-later-repository.md), with a missed withdrawal of the same cause |
| A frozen target rejects a fence | [Fixed](frozen-target-drops-fence.md) |
| Descriptions and lists do not await the read-back | [Fixed](overwritten-slot-reaches-consumers.md) |
| False 409 after a `PATCH` or the deletion of a tag | [Both fixed](merge-is-stale-for-unchanged-source.md) |
| A wanted blob in a blobless fetch gets a delta against an omitted one | [Fixed](thin-pack-uses-filtered-base.md) |
| A thin push that meets a deletion gets `missing necessary objects` | [Fixed](write-to-replaced-repository-is-invalid.md) |
| A push in flight at a rename is rejected | With stock git, 11 of 108 pushes around three renames got "repository is being renamed to" with the new name, and the next push followed it. That is the documented precondition: such a push must not follow, since its client may have repeated and undone it. |
| libgit2 lacks one followed tag after an unshallowing | Repeated. The tag names a tree that the client already had, so the pack needs neither. |
| JGit lacks one object under `tree:2` | Not run: the tester's driver no longer existed. |
| The instances of one page die in two consecutive sweeps | Read only. The next collection of the repository delivers the event, which the manual now says. |
| A large tree in a commit of the target gives every rebase 413 | Not reproduced: with a directory of 12.5 MB that the target changes, a rebase got 200 at `--memory-limit 256MiB`. |
| A large `.mailmap` gives every blame 413 | At 256 MiB, 2.2 MB with 40,000 entries got 200, and 3.4 MB got 413 with the needed memory in the message. That is far above real files. |
| SHA-256 was not tried | An API commit with a delta, the rejection of a copied pointer, its upload, a clone with `fsck` and `verify` were right. |
| A resumed import overwrites `isFiltered` | Read only: an earlier fix keeps a filtered pointer when a later batch repeats it. |
| A batched import misses attributes of a later batch | A later tester ran it, and the warning was right. |
| The last search of an import is silent beyond its limits | Read only, and unchanged. It needs a pointer that a later batch puts under the filter, and a tip with over about 100,000 directories. Counting every pointer there would give false warnings instead. |
| A pointer with `size 0` gets 400 | Read only, and unchanged: git-lfs stores an empty file as an empty blob, which is accepted. |
| A rebase keeps the header for CP932, CP949 and `latin-1` | Not run again, and unchanged. The tester saw no broken promise: the text keeps its declared encoding. |
| A merge that meets the rename of its target gets 504 | The manual now states that for a queued call, which a canceled rename would let land. |
| The keyed copy of a merge of `topic^{commit}` gets 403 on release 0.4.0 | Not run. It is that release's answer, which this one cannot change. |
| The manual omits patch series, the fence in a mixed fleet, and when a key prevents a resend | It has all three now. |
