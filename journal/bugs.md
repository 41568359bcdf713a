# Bugs

One entry per bug: who found it, how it showed, its cause, its fix and its test. Models found, labelled and fixed them.
The README's [known issues](../README.md#known-issues) are those that remain.

- [An abandoned push reverted a rollback behind HAProxy](bug-abandoned-push-reverts-rollback.md)
- [A push that only deleted an absent ref created a repository](bug-absent-ref-deletion-creates-repository.md)
- [The API accepted the push option of imports](bug-api-accepts-import-option.md)
- [A body of many small elements exceeded the memory limit](bug-api-body-elements-memory.md)
- [An API commit made git log fail](bug-api-commit-breaks-git-log.md)
- [Three small faults of the API](bug-api-leads.md)
- [A push missed bytes that were appended to one of the last two slots](bug-appended-slot-bytes-undetected.md)
- [An archive had a symbolic link without a target](bug-archive-has-empty-link.md)
- [One symbolic link made an archive fail](bug-archive-refuses-long-link.md)
- [With the `group` strategy, a quiet instance almost never won a slot](bug-attachment-check-starves-group-strategy.md)
- [An instance acknowledged its own upload after the store's crash had damaged it](bug-author-acknowledges-damaged-upload.md)
- [Background work kept the process past the drain timeout](bug-background-work-outlasts-drain-timeout.md)
- [A fork that expired during a backup kept its pin for ever](bug-backup-overlaps-expiry.md)
- [Unpinned packs had no grace period](bug-backup-overlaps-pin-release.md)
- [A backup that overlapped a rename lost the repository](bug-backup-overlaps-rename-undetected.md)
- [A balancer ended silent responses](bug-balancer-times-out-silent-responses.md)
- [Every fetch of a replaced large file searched for a delta in vain](bug-block-delta-slows-fetch.md)
- [A branch named tags/v1 replaced the tag v1 in reads](bug-branch-shadows-tag.md)
- [A bundle's default branch was chosen by alphabet](bug-bundle-default-branch.md)
- [A busy instance decides writes on its state before a repair](bug-busy-instance-decides-on-state-before-repair.md)
- [The warning about an unwritable cache was not JSON](bug-cache-warning-is-not-json.md)
- [Comparisons used another merge base than git](bug-changes-use-other-merge-base.md)
- [A claim blocked other namespaces](bug-claim-blocks-other-namespace.md)
- [A stacked branch with a rename conflicted](bug-clean-merge-now-conflicts.md)
- [A clone failed after a rename and a repack](bug-clone-fails-after-rename-and-repack.md)
- [A clone failed if a rename ended during its negotiation](bug-clone-fails-during-rename.md)
- [A clone pack above the spool size made other pushes fail](bug-clone-pack-window-refuses-pushes.md)
- [Clone URLs were signed with expired credentials](bug-clone-url-has-expired-credentials.md)
- [A closed log pipe ended an instance](bug-closed-log-pipe-aborts-drain.md)
- [Listings of uncached repositories starved clones](bug-cold-listings-starve-clones.md)
- [Requests for hundreds of uncached repositories exceeded the memory limit](bug-cold-states-memory.md)
- [Collection deleted another program's keys](bug-collection-deletes-foreign-keys.md)
- [A combiner committed an upload that the store's crash had damaged](bug-combiner-commits-damaged-upload.md)
- [Commands that once printed too little (not reproduced)](bug-commands-print-too-little.md)
- [Commands ignored `--no-manifest-in-key`](bug-commands-put-manifest-in-key.md)
- [Commits to a large directory exceeded the memory limit](bug-commit-exceeds-memory-limit.md)
- [Tens of millions of parents took a repack past the memory limit](bug-commit-graph-parents-memory.md)
- [An API write yields to a merge for longer than HAProxy's timeout (open)](bug-commit-yields-past-proxy-timeout.md)
- [A restored fork released the pin of another fork](bug-completed-fork-releases-other-pin.md)
- [Two recoveries of one fork failed the restore's `gc`](bug-concurrent-recoveries-collide.md)
- [Concurrent revocations of expired tokens never finished](bug-concurrent-revocations-never-finish.md)
- [Pushes beyond about 4,000 concurrent transfers per GiB, or 2,300 over SSH, are refused (open)](bug-concurrent-transfers-are-refused.md)
- [A thin pack failed while one of its own delta bases was condemned](bug-condemned-ref-delta-push.md)
- [Keys for `token create` changed other commands](bug-config-keys-leak-between-commands.md)
- [A crashed rename refused API writes for an hour](bug-crashed-rename-blocks-api-writes.md)
- [A crashed rename refused pushes for ever](bug-crashed-rename-blocks-pushes.md)
- [The source of a crashed rename served outdated refs](bug-crashed-rename-serves-stale-refs.md)
- [One unanswered request to STS blocked an instance for a minute](bug-credential-renewal-has-no-timeout.md)
- [A failed renewal of AWS credentials was not retried](bug-credential-renewal-not-retried.md)
- [A damaged checkpoint made an instance report an old repair as a lost slot](bug-damaged-checkpoint-reports-old-repair.md)
- [A damaged clone pack fails clones (partly fixed)](bug-damaged-clone-pack-fails-clones.md)
- [A damaged log of a former name prevented a deletion](bug-damaged-former-log-blocks-deletion.md)
- [The remedy for a damaged slot dropped its push if that slot was the newest](bug-damaged-head-remedy-drops-push.md)
- [A damaged slot under a checkpoint blocked pushes](bug-damaged-old-slot-blocks-pushes.md)
- [The truncated upload of an abandoned push blocked `repair`](bug-damaged-orphan-blocks-repair.md)
- [Responses had delta chains that go-git refuses](bug-deep-delta-chain-in-clone.md)
- [A shallow fetch failed while another branch was purged](bug-deepen-during-purge.md)
- [A delayed copy of an applied lifecycle call reported that nothing was applied](bug-delayed-copy-ignores-its-verdict.md)
- [A delayed copy of a push outlived a purge](bug-delayed-pack-outlives-purge.md)
- [A deleted fork whose pin a backup had lost was not restorable](bug-deleted-fork-is-not-completed.md)
- [A deleted fork lost a pack after a restore](bug-deleted-fork-keeps-pin-problem.md)
- [A deleted fork of a name that the backup lacked lost its packs](bug-deleted-fork-of-lost-name-loses-packs.md)
- [A thin push read file names of a deleted repository](bug-deleted-repository-delta-base.md)
- [A deleted repository was readable by ID for 10 s](bug-deleted-repository-is-readable-by-id.md)
- [A fetch with `--filter=tree:N` sent more than 1.2 times git's bytes](bug-delta-base-below-tree-filter.md)
- [`repair` prescribed a deletion after which it still refused](bug-discarded-slot-cannot-be-rebuilt.md)
- [The disk cache kept expired data](bug-disk-cache-keeps-expired-data.md)
- [The copy of a commit that created its branch got 409](bug-displaced-creation-gets-stale.md)
- [A copy applied again once 64 other writes had displaced its key](bug-displaced-key-applies-twice.md)
- [The copy of a restore-ref discarded later commits](bug-displaced-restore-ref-discards-commits.md)
- [`doctor` passed a store that ignores ranges](bug-doctor-accepts-ignored-ranges.md)
- [A download that failed early got no response](bug-download-closes-without-response.md)
- [A stopping instance dropped the first request of an accepted connection](bug-drain-drops-accepted-connection.md)
- [A stopping instance cut off the end of an HTTP/2 response, and exited with 0](bug-drain-truncates-http2-response.md)
- [`gc --dry-run` and `log` wrote a checkpoint](bug-dry-run-writes-checkpoint.md)
- [One push in 8 was answered before a checkpoint covered a damaged slot](bug-due-checkpoint-skips-cover.md)
- [A stalled write undid a rollback from its first seconds (partly open)](bug-early-rollback-is-undone.md)
- [Event pages exceeded the memory limit](bug-event-page-memory.md)
- [Event pages exceeded the memory limit after a mass deletion](bug-event-pages-after-mass-deletion.md)
- [An event stream was silent while its instance waited for the store](bug-event-stream-is-silent-in-stall.md)
- [Idle event streams blocked reads of uncached repositories](bug-event-streams-block-cold-reads.md)
- [Hundreds of event streams starved the clones of their repository](bug-event-streams-starve-clones.md)
- [Sequential commands each waited for the previous one to combine](bug-exited-combiner.md)
- [Releasing the pins of deleted forks stalled the pushes to their source](bug-expired-forks-stall-pushes.md)
- [An unfinished backup damaged the previous one, and a finished one kept purged objects](bug-failed-backup-damages-previous-backup.md)
- [The feed marked a fast-forward of a tag as forced](bug-feed-marks-fast-forward-forced.md)
- [The event feed shows the cancellation of a rename twice (no bug)](bug-feed-repeats-cancellation.md)
- [The default feed of a restored repository omitted its history](bug-feed-starts-at-restore.md)
- [A fetch sent rewritten files uncompressed](bug-fetch-enlarges-stored-entries.md)
- [A fetch was refused for the memory of an optional delta](bug-fetch-refused-for-optional-delta.md)
- [After a repack, a fetch sent a whole large file for a small change](bug-fetch-resends-large-file.md)
- [A fetch reserved at most 48 MiB, whatever it walked](bug-fetch-walk-memory.md)
- [A first import created a repository again after its deletion](bug-first-import-undoes-deletion.md)
- [A first push omitted its Git LFS objects again (partly open)](bug-first-push-omits-lfs-objects-again.md)
- [A first push succeeded without its Git LFS objects](bug-first-push-omits-lfs-objects.md)
- [The write that detected a repair was decided on the old state](bug-first-write-after-repair-uses-old-state.md)
- [A new fork kept a damaged inherited pack](bug-fork-keeps-damaged-inherited-pack.md)
- [A merge from a fork read the whole tree](bug-fork-merge-reads-whole-tree.md)
- [One pointer with an extension made every merge from a fork read the whole tree](bug-fork-merges-search-whole-tree-serially.md)
- [The copy of a rejected fork named the wrong repository](bug-fork-rejection-name.md)
- [A rejection by the free old name was replayed under the new name](bug-free-name-rejection-follows-rename.md)
- [`verify` advised a `gc` that changed nothing](bug-gc-cannot-repair-pin-of-lost-name.md)
- [Every gc failed without the permission to list multipart uploads](bug-gc-fails-without-multipart-listing.md)
- [`gc` of a fork read the logs of its siblings one at a time](bug-gc-of-fork-reads-every-sibling.md)
- [`gc` of a renamed source read its forks one at a time](bug-gc-of-renamed-source-reads-forks-serially.md)
- [`gc` postponed a server's short retention](bug-gc-postpones-short-retention.md)
- [A push passed with a `.gitmodules` that `git fsck` refuses](bug-gitmodules-check-bypass.md)
- [GOAWAY truncated a large push advertisement on a slow link](bug-goaway-truncates-push-advertisement.md)
- [A high `GOMEMLIMIT` overrode a lower `--memory-limit`](bug-gomemlimit-above-memory-limit.md)
- [HAProxy cut off a large advertisement of a draining instance](bug-haproxy-aborts-draining-instance.md)
- [HAProxy forwarded /debug/pprof/](bug-haproxy-exposes-profiles.md)
- [HAProxy answered 502 to every advertisement above 288 KiB](bug-haproxy-large-advertisement.md)
- [HAProxy sends a request that ends its instance to 11 instances (open)](bug-haproxy-repeats-fatal-request.md)
- [HAProxy repeats a push while the store is slow (partly fixed)](bug-haproxy-repeats-push-on-slow-store.md)
- [HAProxy resent a refused stalled call, which then undid a later change](bug-haproxy-resends-refused-stalled-call.md)
- [HAProxy retried pushes on the paused one of two instances](bug-haproxy-retries-on-paused-instance.md)
- [Clients starved HAProxy's internal connections](bug-haproxy-shared-maxconn.md)
- [HAProxy answered 408 to a small push on a slow link](bug-haproxy-slow-push.md)
- [A repository named `.sgwtmp` got 404 on versitygw](bug-hidden-name.md)
- [A test of pushes over HTTP/2 hung at random](bug-http2-push-test-hangs.md)
- [`--idle-timeout` never ended a stalled HTTP/2 client](bug-http2-stalled-client.md)
- [The largest `--max-object-count` refused every push](bug-huge-object-count-overflows.md)
- [One hung run of a `credential_process` disabled the instance](bug-hung-credential-process-is-never-replaced.md)
- [An idle SSH session closed its whole connection](bug-idle-ssh-session-closes-connection.md)
- [`--idle-timeout` ended a download that made progress](bug-idle-timeout-ends-steady-download.md)
- [An import deleted a ref that git could not read](bug-import-deletes-unreadable-ref.md)
- [An imported invalid .gitmodules blocked later writes](bug-import-malformed-blocks-writes.md)
- [An import read the repository around its source](bug-import-reads-enclosing-repository.md)
- [An import was refused after the upstream renamed its default branch](bug-import-refuses-dangling-head.md)
- [An import with git 2.30 refused a dangling symbolic ref](bug-import-refuses-dangling-remote-head.md)
- [An import refused more than 500,000 refs](bug-import-refuses-many-refs.md)
- [A ref directly under refs/ stopped an import](bug-import-refuses-one-level-ref.md)
- [The documented import steps omitted Git LFS objects](bug-import-steps-omit-lfs-objects.md)
- [An interrupted import exited with 1, not 130](bug-interrupted-import-exits-with-1.md)
- [An imported invalid .gitmodules could be copied](bug-invalid-gitmodules-is-added-again.md)
- [A copy was told that its refs had changed, although they had not](bug-key-after-other-deletions.md)
- [A failed `key generate` could not be repeated](bug-key-generate-leaves-empty-file.md)
- [The copy of an applied commit got 400 or 404](bug-keyed-commit-copy-gets-invalid.md)
- [A keyed copy was acknowledged in a detached or overwritten slot](bug-keyed-copy-skips-slot-checks.md)
- [A keyed merge got another answer from release 0.2.0 (partly open)](bug-keyed-merge-copy-differs-on-last-release.md)
- [The copy of an applied push to an old URL was rejected](bug-keyed-push-to-old-url-is-rejected.md)
- [Keyed pushes never ended after a repository returned to a name](bug-keyed-pushes-livelock-after-rename.md)
- [The copy of a rename described a deleted repository as active](bug-keyed-rename-copy-reports-deleted-repository.md)
- [A restore-ref that changed nothing applied again](bug-keyed-restore-ref-applies-twice.md)
- [A keyed API commit read 11 minutes of a busy log](bug-keyed-write-replays-busy-log.md)
- [HAProxy answered 503 for a large advertisement when two instances crashed](bug-large-advertisement-fails-after-crashes.md)
- [A thin push was rejected for a large base that the repository had](bug-large-base-read-from-stale-state.md)
- [A clone of a large file failed during a collection](bug-large-entry-fails-without-spare-spool.md)
- [A large merge that kept losing blocked later ones](bug-large-merge-blocks-small-merges.md)
- [Pushes above 64 KiB starved on a slow store with failed requests](bug-large-pushes-starve-on-flaky-store.md)
- [Pushes of many refs to many repositories take another instance past its memory limit (open)](bug-large-slots-of-many-repositories-memory.md)
- [A Git LFS object in flight outlived a purge](bug-late-lfs-object-outlives-purge.md)
- [After a stall, each push read two minutes of slots](bug-late-pushes-each-replay-log.md)
- [Every fork of a restored fork copied all of it](bug-later-forks-copy-everything.md)
- [A temporary revocation ended a permanent one](bug-later-revocation-reinstates-tokens.md)
- [The latest checkpoint hid a detached slot](bug-latest-checkpoint-hides-detached-slot.md)
- [Unfinished Git LFS batches exceeded the memory limit](bug-lfs-batch-memory.md)
- [The check for missing Git LFS objects rejected complete pushes (partly open)](bug-lfs-check-rejects-complete-push.md)
- [A long history of .gitattributes made a complete push fail](bug-lfs-check-rejects-long-attributes-history.md)
- [A pointer without an object reached a branch through a review ref](bug-lfs-check-skips-stored-pointer.md)
- [A push succeeded without its damaged Git LFS object](bug-lfs-corrupt-upload-succeeds.md)
- [Git LFS transfers had two Authorization headers](bug-lfs-duplicate-authorization.md)
- [Another clone's push made a push with `lfs.url` fail](bug-lfs-marker-rejects-external-objects.md)
- [A push omitted its Git LFS objects after a refused push of another ref](bug-lfs-objects-omitted-after-refused-push.md)
- [A Git LFS push failed if a rename preceded its verification](bug-lfs-push-fails-across-rename.md)
- [A Git LFS push failed if its token expired during an upload](bug-lfs-push-fails-after-token-renewal.md)
- [git-lfs asked for a credential that the batch response held](bug-lfs-push-fails-for-other-host.md)
- [A Git LFS push to a former name failed during an upgrade (partly open)](bug-lfs-push-to-old-url-fails-in-upgrade.md)
- [States with many Git LFS objects exceeded the memory limit](bug-lfs-states-exceed-memory-limit.md)
- [A trace of git-lfs printed the token](bug-lfs-trace-prints-token.md)
- [A Git LFS transfer failed beside the previous build](bug-lfs-transfer-fails-beside-previous-build.md)
- [One damaged log failed a page of the list](bug-list-fails-for-one-damaged-log.md)
- [One page of the list scanned the names that the token cannot read](bug-list-scans-unauthorized-names.md)
- [Another tenant's slow clones made advertisements fail](bug-listing-refused-for-spool.md)
- [One namespace's list requests delayed another's pushes](bug-lists-delay-other-tenant.md)
- [The log held values of the query](bug-log-contains-query-values.md)
- [The log held the store's secret key](bug-log-contains-store-secret.md)
- [A very long retention made pruning always due](bug-long-retention-overflows.md)
- [Sweeps never found a paused deletion](bug-lost-due-marker-keeps-deleted-repository.md)
- [A lost Git LFS object could not be uploaded again](bug-lost-lfs-object-cannot-be-uploaded.md)
- [A lost pack kept a deleted repository in the bucket](bug-lost-pack-blocks-removal.md)
- [The loss of an old revision disabled every revocation](bug-lost-revision-disables-revocations.md)
- [A retried slot write joined two histories](bug-lost-slot-overwrites-later-push.md)
- [A retried slot write left a gap and answered `ok`](bug-lost-slot-then-retried-write.md)
- [After a loss of slots, a combiner committed a push that relied on one](bug-lost-slots-commit-dependent-push.md)
- [A busy instance continued after lost slots](bug-lost-slots-under-busy-instance.md)
- [`ls-refs` waited behind queued clones](bug-ls-refs-waits-behind-clones.md)
- [Two kinds of maintenance record had no checksum, and one could fail every collection](bug-maintenance-records-lack-a-frame.md)
- [Pushes of many refs took instances past their memory limit](bug-manifest-memory.md)
- [Thousands of separate edits of one file were a conflict](bug-many-edits-conflict.md)
- [A commit with 4,000 parents took a repack past the memory limit](bug-many-parents-repack-memory.md)
- [Small pushes starved a push of 400,000 refs](bug-many-refs-starved.md)
- [A merge succeeded where git reports rename/delete conflicts](bug-merge-accepts-rename-delete-conflict.md)
- [A delayed merge applied after its token was revoked](bug-merge-applies-after-revocation.md)
- [A merge conflicted on a file that both sides deleted](bug-merge-conflicts-on-common-deletion.md)
- [Two kinds of merge gave another result than git](bug-merge-differs-from-git.md)
- [A merge got status 500 or 504 during a deletion or a purge](bug-merge-during-deletion-or-purge.md)
- [A merge during a rename reported a rewind](bug-merge-during-rename-reports-rewind.md)
- [A merge of many sources exceeded the memory limit](bug-merge-exceeds-memory-limit.md)
- [A merge was refused for an estimate, and its conflicts had no bound](bug-merge-memory-estimates.md)
- [A merge paired files that moved to the root unlike git](bug-merge-mispairs-moves-to-root.md)
- [A merge from a fork omitted Git LFS objects](bug-merge-omits-lfs-object.md)
- [A merge did not copy the object of an untouched pointer with an extension](bug-merge-omits-object-of-extension-pointer.md)
- [A token whose subject had an address could not merge](bug-merge-refuses-subject-with-email.md)
- [A merge whose attempt took over a minute starved](bug-merge-slower-than-a-minute-starves.md)
- [A slow merge starved on an instance that also served reads](bug-merge-starves-on-instance-with-readers.md)
- [A merged tree depended on the IDs of the merge bases](bug-merge-tree-depends-on-base-ids.md)
- [A merge with many or large Git LFS objects never finished](bug-merge-with-lfs-objects-never-finishes.md)
- [Merges that changed nothing blocked those into other branches](bug-merges-block-other-branches.md)
- [One committer starved the merges into its branch](bug-merges-starved-by-one-committer.md)
- [On MinIO, each API read waited for a damaged slot that a checkpoint covered](bug-minio-api-reads-wait-for-covered-slot.md)
- [On MinIO, a backup omitted a slot with damaged metadata](bug-minio-backup-omits-damaged-slot.md)
- [On MinIO, a covered damaged slot failed pushes while the store throttled](bug-minio-covered-slot-fails-pushes-under-throttling.md)
- [One flipped bit in a checkpoint made a repository unreadable on MinIO](bug-minio-damaged-checkpoint.md)
- [A damaged list of tips on MinIO stalled clones](bug-minio-damaged-clone-tips-stall-clones.md)
- [One flipped bit in a large ref table made a repository unreadable on MinIO](bug-minio-damaged-large-ref-table.md)
- [A damaged tip hint on MinIO failed every gc](bug-minio-damaged-tip-hint-fails-gc.md)
- [An unreadable newest slot made `verify` call slot 1 missing on MinIO](bug-minio-empty-slot-misleads-verify.md)
- [An empty listing gave stale refs and 404](bug-minio-file-limit.md)
- [MinIO could overwrite the first copy of a keyed merge (partly open)](bug-minio-first-merge-overwritten.md)
- [A purge left a multipart upload after a restart of MinIO](bug-minio-forgets-multipart-uploads.md)
- [Lists and collection trusted an incomplete listing of MinIO (partly open)](bug-minio-listing-omits-repositories.md)
- [Multipart uploads were never collected on MinIO](bug-minio-multipart-orphan.md)
- [A partial slot write blocks a repository on MinIO (partly fixed)](bug-minio-partial-slot.md)
- [A MinIO with several pools can pass the start-up probe](bug-minio-pools-pass-probe.md)
- [MinIO could overwrite a revision of the revocation list (partly open)](bug-minio-revocation-overwritten.md)
- [MinIO overwrites a slot after a read error (partly open)](bug-minio-slot-overwritten.md)
- [On MinIO, two adjacent damaged slots blocked a warm instance](bug-minio-two-damaged-slots-block-warm-instance.md)
- [On MinIO, no checkpoint could cover a slot with damaged metadata](bug-minio-unlisted-slot-delays-every-push.md)
- [On MinIO, `repair` could not handle a damaged slot or upload](bug-minio-unreadable-key-blocks-repair.md)
- [On MinIO, `verify` and `repair` missed a slot with damaged metadata](bug-minio-verify-misses-damaged-head.md)
- [On MinIO, a warm instance did not skip a damaged slot that a checkpoint covered](bug-minio-warm-instance-stuck-on-damaged-slot.md)
- [A `group` instance starved a cooperative one](bug-mixed-strategies-starved.md)
- [Moving thousands of tags took quadratic time](bug-moved-tags-take-quadratic-time.md)
- [The variables of negated flags were ignored](bug-negated-flag-variable-is-ignored.md)
- [nginx answered 400 to a long token](bug-nginx-refuses-long-token.md)
- [`no-touch-required` made the whole key file invalid](bug-no-touch-required-refuses-all-keys.md)
- [A submodule with an ID of all zeros broke the API](bug-null-submodule-breaks-api.md)
- [A timer read the observed slot while `Submit` changed it](bug-observed-slot-data-race.md)
- [After a restore, one sweep of 0.2.0 destroyed another fork](bug-old-release-unpins-other-fork.md)
- [A Git LFS token from the SSH server of 0.2.0 failed](bug-old-ssh-lfs-token-is-not-repeated.md)
- [The copy of a push that had followed a rename was rejected](bug-old-url-copy-is-rejected-after-apply.md)
- [A further rename rejected the copy of an applied push](bug-old-url-copy-rejected-by-later-rename.md)
- [A push to the old URL was rejected just after a rename](bug-old-url-push-rejected-after-rename.md)
- [A stalled push to an old URL reverted a rollback](bug-old-url-push-reverts-rollback.md)
- [Each request to an old URL repeated a search per later rename](bug-old-url-repeats-rename-search.md)
- [A redirect through a reused name reads that name's log](bug-old-url-replays-log.md)
- [The oldest merge request was never served](bug-oldest-merge-request-starved.md)
- [An orphan upload with many Git LFS objects blocked pushes](bug-orphan-lfs-batch-blocks-pushes.md)
- [One orphan pin could occupy a collection for days](bug-orphan-pin-fences-without-bound.md)
- [The only writer of a branch failed after a stall of the store (partly open)](bug-own-branch-fails-after-stall.md)
- [The only writer of a branch failed after a stall, above 16,384 refs](bug-own-branch-unordered.md)
- [After a stall, an earlier rollback failed the deletion of its branch](bug-own-rollback-fails-push-after-stall.md)
- [Instances neither repack nor offer a pack that exceeds the spool (partly open)](bug-packs-above-spool-size.md)
- [A push on a partitioned instance reverted a rollback](bug-partitioned-body-reverts-rollback.md)
- [A deletion at a paused instance deleted a later repository](bug-paused-lifecycle-call-applies-late.md)
- [A delayed merge undid the rollback of a part of its source](bug-paused-merge-undoes-rollback-of-rebased-source.md)
- [A delayed merge undid the rollback of a file that its source had renamed (partly open)](bug-paused-merge-undoes-rollback-of-renamed-file.md)
- [A paused purge destroyed a later deleted repository](bug-paused-purge-destroys-later-deletion.md)
- [A paused purge pruned a later repository](bug-paused-purge-prunes-later-repository.md)
- [A push at a paused instance undid a rollback after a rename, or with many refs](bug-paused-push-still-undoes-rollback.md)
- [A test of a paused push failed at random](bug-paused-push-test-fails-at-random.md)
- [A paused repack stored a purged secret](bug-paused-repack-stores-purged-secret.md)
- [The retry of a lifecycle call applied twice after a pause or stall](bug-paused-retry-applies-twice.md)
- [A write in the socket of a paused instance undid a rollback](bug-paused-socket-undoes-rollback.md)
- [After a backup across the promotion of a fork, a cycle of pins kept a deleted repository](bug-pin-cycle-keeps-deleted-repository.md)
- [A panic in a prefetch would have ended the instance](bug-prefetch-panic-ends-instance.md)
- [After a backup across the promotion of a fork, a deleted fork lost its packs](bug-promoted-fork-loses-packs-of-deleted-fork.md)
- [A pruning deleted the only intact copy of a reachable object](bug-pruning-deletes-only-intact-copy.md)
- [A pruning was refused the disk space that it had reserved](bug-pruning-exhausts-own-spool-share.md)
- [Pruning failed above one pack's objects](bug-pruning-fails-above-pack-limit.md)
- [A pruning failed a merge from a fork](bug-pruning-fails-merge-from-fork.md)
- [A pruning relied on a damaged copy in a newer pack](bug-pruning-relies-on-damaged-newer-pack.md)
- [Concurrent prunings exceeded the memory limit](bug-pruning-sweep-exceeds-memory-limit.md)
- [A fork's lost pack failed every purge of its source](bug-purge-fails-for-lost-pack-of-deleted-fork.md)
- [A purge exited with 0 although it could not know a lost pack's objects](bug-purge-ignores-lost-pack.md)
- [A purge left the multipart upload of a fork](bug-purge-leaves-multipart-upload-of-fork.md)
- [A purge collected the source once per fork that the name had held](bug-purge-of-reused-name-is-quadratic.md)
- [The purge of a reused name never succeeded](bug-purge-of-reused-name-never-succeeds.md)
- [A purge missed a fork whose pin a backup had lost](bug-purge-skips-completed-fork.md)
- [A purge missed the fork of a former name](bug-purge-skips-fork-of-former-name.md)
- [A purge missed the fork of a name that the backup lacked](bug-purge-skips-fork-of-lost-name.md)
- [A purge took a fork for the source](bug-purge-skips-fork-under-former-name.md)
- [After a restore, a purge skipped a name without a log](bug-purge-skips-name-without-log.md)
- [Collection released the link of a restored repository](bug-purge-skips-restored-former-repository.md)
- [A push got `ok` on a log that cold instances could not read](bug-push-follows-undetected-slot-damage.md)
- [A valid push of 300 KB held 1,300 MiB](bug-push-memory-amplification.md)
- [One git push applied twice after a broken connection](bug-push-on-reused-connection.md)
- [A push reserved no memory for the objects that it refers to](bug-push-references-memory.md)
- [A thin pack was refused after one of its own delta bases was pruned](bug-push-refused-for-own-base-after-pruning.md)
- [After the loss of its checkpoints, a push waited for a read of every slot](bug-push-scans-log-after-checkpoint-loss.md)
- [HTTP/2 clients that read lost responses, also those of applied writes](bug-reading-http2-clients-lose-responses.md)
- [A recreated rename target lost its packs](bug-recreated-rename-target-loses-packs.md)
- [A recreated rename target was not recognized](bug-recreated-target-is-not-recognized.md)
- [A redirect led to an unrelated repository](bug-redirect-leads-to-unrelated-repository.md)
- [The receipt of a redirect hid the rejection of a keyed push](bug-redirect-receipt-hides-rejection.md)
- [Mass deletions starved the creation of a branch](bug-ref-creation-starved-by-deletions.md)
- [Ref listings of cold repositories exceeded the memory limit](bug-ref-listings-memory.md)
- [The API confused two refs](bug-ref-names-in-the-api.md)
- [A name that was forked and deleted many times stalled the sweeps](bug-reforked-name-stalls-sweeps.md)
- [Slow clients of many repositories exceeded the memory limit](bug-refs-of-slow-clients-memory.md)
- [The copy of a rejected keyed push applied under the new name](bug-rejected-keyed-push-applies-under-new-name.md)
- [The copy of a rejected push followed a rename](bug-rejected-keyed-push-follows-rename.md)
- [The copy of a rejected request applied if its name had never been used](bug-rejection-for-unused-name-is-not-recorded.md)
- [Pushes failed after the spool directory was removed](bug-removed-spool-directory-fails-pushes.md)
- [Pushes to an old URL failed with a credential helper](bug-rename-breaks-credential-helper.md)
- [After a backup across a rename cycle, `gc` created a deleted repository again](bug-rename-cycle-keeps-deleted-repository.md)
- [A rename dropped a pruning in progress](bug-rename-during-pruning-keeps-objects.md)
- [A protocol v0 fetch failed after a rename](bug-rename-during-v0-fetch.md)
- [A keyed push applied again after a rename](bug-rename-forgets-idempotency-keys.md)
- [A push that renames 400,000 files was refused at a limit of 256 MiB](bug-rename-push-refused-for-memory.md)
- [The redirect of an old URL crashed libgit2](bug-rename-redirect-libgit2.md)
- [A repack dropped the delta of a large file that one push changed twice](bug-repack-drops-large-delta-of-two-commits.md)
- [A background repack exceeded `--spool-size`](bug-repack-exceeds-spool-size.md)
- [A repack never ended after a change to a file of 8 to 16 MiB](bug-repack-loops-on-large-file.md)
- [`repair` committed an upload of a lost history](bug-repair-adopts-foreign-upload.md)
- [`repair` advised deleting the only copy of a push](bug-repair-advises-deleting-live-pack.md)
- [`repair` applied a push that a protection had rejected](bug-repair-applies-rejected-push.md)
- [`repair` made a damaged upload live](bug-repair-commits-damaged-upload.md)
- [`repair` copied a slot from the tail of a lost history](bug-repair-copies-outdated-tail.md)
- [`repair` applied a rejected rollback in place of an acknowledged push](bug-repair-drops-acknowledged-push.md)
- [`repair` silently dropped a push of a deleted repository](bug-repair-drops-ref-of-deleted-repository.md)
- [`repair` refused a log whose lost slot held a fence](bug-repair-fails-after-collection.md)
- [`repair` failed on the slot that it had just written](bug-repair-fails-on-its-own-write.md)
- [`repair` hid an ambiguity, and advised a `--force` that broke a branch](bug-repair-force-breaks-branch-of-winner.md)
- [`repair` did not handle a slot that follows a lost one](bug-repair-ignores-replaced-slot.md)
- [`repair` ignored the tail, refused intact logs and omitted lost uploads](bug-repair-omits-lost-upload.md)
- [`repair` refused a slot with an `unverified` verdict](bug-repair-refuses-unverified-verdict.md)
- [`repair` rejected the second of two successive pushes](bug-repair-rejects-successive-push.md)
- [The remedy for a reused slot number did not name the lost push](bug-repair-remedy-omits-lost-push.md)
- [`repair` searched for many minutes](bug-repair-search-is-unbounded.md)
- [After a repair, pushes waited for a replay of the whole log](bug-repair-stalls-pushes-for-full-replay.md)
- [After a repair by 0.2.0, a running instance checkpointed its old state](bug-repair-without-marker-is-overwritten.md)
- [Two logs that pinned each other could not be repaired](bug-repairs-wait-for-each-other.md)
- [A repeated JSON field was silently ignored](bug-repeated-json-key-drops-updates.md)
- [Repeating a protection of 501 patterns got 400](bug-repeated-protection-is-invalid.md)
- [Repeated purges left thousands of due markers](bug-repeated-purges-accumulate-markers.md)
- [After the loss of a pack, a push of the same objects stayed unfetchable](bug-repeated-push-stays-unfetchable.md)
- [A repeated rename shared the ID of a lost pin](bug-repeated-rename-shares-pin-id.md)
- [`token revoke` ignored all but the last `--subject`](bug-repeated-subject-is-not-revoked.md)
- [`--replace` did not end the entry of a lost revocation list](bug-replace-ignored-after-list-rewrite.md)
- [Git printed [remote rejected] for an applied push](bug-resent-push-is-rejected.md)
- [Open: behind a keep-alive proxy, one git push can apply twice](bug-resent-push-reverts-rollback.md)
- [A restore made a collected deletion committable again](bug-restore-commits-collected-orphan.md)
- [A restored fleet committed a push that relied on slots which the backup lacked](bug-restore-commits-dependent-push.md)
- [A restored fleet committed a repack whose output the backup lacked](bug-restore-commits-missing-repack.md)
- [A purge kept an upload from past the end of a restored log](bug-restore-purge-keeps-secret.md)
- [A long ref name was reported as past its retention period](bug-restore-ref-uses-default-limit.md)
- [A restore reinstated revoked tokens](bug-restore-reinstates-tokens.md)
- [A repository restore reserved no memory](bug-restore-reserves-no-memory.md)
- [A restore used the deletion of another repository](bug-restore-selects-wrong-deletion.md)
- [A restore to an earlier slot dropped Git LFS objects](bug-restore-to-slot-drops-lfs-uploads.md)
- [A restored Git LFS object is never collected (open)](bug-restored-lfs-object-is-never-collected.md)
- [A restored pin without a fork was never released](bug-restored-orphan-pin-is-never-released.md)
- [A restored push of 0.2.0 was committed if its timestamp followed an instance's start](bug-restored-push-with-later-timestamp.md)
- [After a restore, `verify` reported an intact renamed repository as damaged](bug-restored-rename-with-fork-fails-verify.md)
- [A resumed instance refused new writes](bug-resumed-instance-refuses-new-writes.md)
- [A resumed rename destroyed the last copy](bug-resumed-rename-destroys-repository.md)
- [`--retention 3M` meant three minutes](bug-retention-months-read-as-minutes.md)
- [The retirement of condemned packs relied on a damaged pack](bug-retirement-relies-on-damaged-pack.md)
- [A retried slot write could fill a lost slot below a surviving one](bug-retried-slot-write-fills-gap.md)
- [A retried upload was committed after its token was revoked](bug-retried-upload-follows-revocation.md)
- [After a restore, reusing a lost name deleted the Git LFS objects of its restorable fork](bug-reused-name-deletes-lfs-objects-of-deleted-fork.md)
- [After a restore under 0.2.0, reusing a lost name deleted the Git LFS objects of its fork](bug-reused-name-deletes-lfs-objects-of-unlinked-fork.md)
- [A backup that overlapped a reverted rename lost the repository](bug-reverted-rename-loses-repository.md)
- [Revocation failed at 10,000 entries](bug-revocation-list-is-full.md)
- [A revocation missed a token from a fast clock (partly open)](bug-revocation-misses-token-of-fast-clock.md)
- [A token with a far expiry could not be revoked](bug-revoke-far-expiry.md)
- [A subject that is not UTF-8 could not be revoked](bug-revoke-subject-not-utf8.md)
- [Another call merged the stored request of a revoked subject](bug-revoked-merge-request-is-merged.md)
- [A revoked push was uploaded again](bug-revoked-push-is-uploaded-again.md)
- [An instance ignored a revocation list that reused a number](bug-rewritten-revocation-is-ignored.md)
- [Running HTTP/2 advertisements exceed the memory limit](bug-running-advertisements-exceed-memory-limit.md)
- [A running instance checkpointed its old state after a repair](bug-running-instance-checkpoints-after-repair.md)
- [After the loss of the newest slot, the feed and `restore-ref` answered 500](bug-scan-of-lost-slot-answers-500.md)
- [A scan of the log read 32 slots ahead, whatever their size](bug-scan-reads-large-slots-ahead.md)
- [A slow `restore-ref` was taken for a stalled one](bug-second-restore-ref-is-refused.md)
- [Changes of different settings were accepted one at a time](bug-settings-block-each-other.md)
- [Some shallow clones had up to 1.5 times git's bytes](bug-shallow-clone-exceeds-size-bound.md)
- [Each depth-1 clone compressed a large file again](bug-shallow-clones-recompress-large-file.md)
- [`--shallow-exclude` selected commits that the ref reaches](bug-shallow-exclude-selects-excluded.md)
- [A small shallow fetch can have 1.45 times git's bytes (open)](bug-shallow-fetch-misses-delta-base.md)
- [A shared SSH connection never drained](bug-shared-ssh-connection-never-drains.md)
- [Frequent collections with zero grace starved a slow upload](bug-short-grace-starves-slow-push.md)
- [A short revocation ended a permanent one that the store had lost](bug-short-revocation-ends-lost-permanent-one.md)
- [A busy repository starved large pushes to its namespace](bug-sibling-push-starvation.md)
- [One slow clone and one large push blocked a repository's fetches](bug-slow-clone-blocks-repository.md)
- [A slow combiner is sometimes replaced later than its test allows](bug-slow-combiner-exceeds-limit.md)
- [A slow `credential_process` failed requests](bug-slow-credential-process-fails-requests.md)
- [Slow downloads of raw files exceeded the memory limit](bug-slow-download-memory.md)
- [Slow fetches of a large file made a push fail](bug-slow-fetches-fill-spool.md)
- [Sequential pushes starved a slow instance](bug-slow-instance-starved.md)
- [Slow readers of a large listing blocked small pushes](bug-slow-listings-block-small-push.md)
- [A slow merge starved beside instances that load checkpoints](bug-slow-merge-starves-behind-checkpoints.md)
- [Three more ways to starve a slow merge](bug-slow-merge-starves-behind-large-pushes.md)
- [A slow push was refused after deletions of unrelated refs](bug-slow-push-refused-after-unrelated-deletions.md)
- [Latency recovers slowly when listings are at their capacity](bug-slow-recovery-from-overload.md)
- [The restore's collection deleted the packs of a fork](bug-slow-restore-deletes-packs-of-fork.md)
- [After a large slot, a small push on each instance rewrote the ref table](bug-small-pushes-each-rewrite-ref-table.md)
- [Reads of a small repository exceeded the memory limit](bug-small-repository-reads-memory.md)
- [Behind a proxy, a Git LFS token ignored its certificate's `source-address`](bug-source-address-ignored-behind-haproxy.md)
- [A lost write on the spool disk destroyed a repository](bug-spool-damage-destroys-repository.md)
- [A damaged spool file was stored as a Git LFS object](bug-spool-damage-loses-lfs-object.md)
- [An abandoned push over SSH reverted a rollback](bug-ssh-abandoned-push-reverts-rollback.md)
- [SSH refused pushes that HTTP admitted](bug-ssh-admits-fewer-pushes.md)
- [The SSH idle timeout ended a push during its Git LFS upload](bug-ssh-idle-timeout-ends-lfs-push.md)
- [A push over SSH failed when its Git LFS token expired](bug-ssh-lfs-token-expires-before-verify.md)
- [0.2.0 refused the new token for Git LFS](bug-ssh-lfs-token-fails-on-last-release.md)
- [The token for Git LFS allowed more than its SSH certificate](bug-ssh-lfs-token-source-address.md)
- [Stalled SSH negotiations held the working memory](bug-ssh-negotiation-holds-memory.md)
- [Concurrent pushes over SSH or HTTP/2 exceeded the memory limit](bug-ssh-pushes-exceed-memory-limit.md)
- [An SSH session outlived its key](bug-ssh-session-outlives-key.md)
- [A stacked merge conflicted beside the deletion of a common base name](bug-stacked-merge-conflicts-on-common-base-name.md)
- [A stacked branch that replaced a file conflicted](bug-stacked-squash-still-conflicts.md)
- [One wrong `Date` of the store made an instance refuse valid tokens](bug-stale-clock-sample.md)
- [A fetch omitted a tag that was acknowledged before it began](bug-stale-include-tag.md)
- [The rejection of a push of two refs read 10 minutes of slots](bug-stale-push-replays-log.md)
- [The check against stalled calls refused valid writes (partly open)](bug-stall-check-refuses-valid-writes.md)
- [A push with a stalled body reverted a rollback](bug-stalled-body-reverts-rollback.md)
- [A stalled cache disk stopped every pack read](bug-stalled-cache-disk.md)
- [A stalled change of settings or merge undid a later change](bug-stalled-call-applies-to-later-state.md)
- [A stalled create or fork call created a deleted repository again](bug-stalled-creation-undoes-deletion.md)
- [Stalled event streams exceeded the memory limit](bug-stalled-event-streams-memory.md)
- [A fork with a stalled body copied a later repository](bug-stalled-fork-copies-later-repository.md)
- [A delayed import undid a later one](bug-stalled-import-undoes-later-import.md)
- [A stalled push followed a later rename and undid a rollback](bug-stalled-push-follows-later-rename.md)
- [A stalled `restore-ref` discarded a later push](bug-stalled-restore-ref-discards-push.md)
- [A stalled retry undid the rollback of its first copy](bug-stalled-retry-undoes-rollback.md)
- [The state cache did not count cached slots](bug-state-cache-omits-slot-frames.md)
- [Timestamps let a stalled push revert a rollback](bug-store-clock-reverts-rollback.md)
- [Store errors were logged as a damaged slot](bug-store-errors-log-damaged-slot.md)
- [A push was refused for a malformed tree that the repository stored](bug-stored-malformed-tree-refuses-push.md)
- [Sweeps skipped repositories that they had never visited](bug-sweeps-skip-unvisited-repositories.md)
- [One page of a recursive tree exceeded the memory limit](bug-tree-page-memory.md)
- [Unfinished request headers took an instance past the memory limit](bug-unauthenticated-headers-memory.md)
- [HTTP/2 streams without a token exceeded the memory limit](bug-unauthenticated-http2-streams-memory.md)
- [An unfinished rename occupied a name that reads called renamed](bug-unfinished-rename-occupies-old-name.md)
- [Unread HTTP/2 responses exceeded the memory limit](bug-unread-http2-responses-memory.md)
- [`gc` before a `repair` deleted a Git LFS object at once](bug-unregistered-lfs-object-has-no-grace.md)
- [A stalled push observed a later change, by a store clock without samples](bug-unsampled-clock-admits-later-change.md)
- [A deepening after `--shallow-since` or `--shallow-exclude` fails in the client (open)](bug-unshallow-of-unsent-commit.md)
- [A rolling upgrade from 0.1.0 fails pushes (open)](bug-upgrade-from-format-1-fails-pushes.md)
- [The upgrade truncated the event feed of a restored repository](bug-upgrade-truncates-event-feed.md)
- [A reloaded log adopted the upload that its author refused after a repair](bug-upload-refused-after-repair-is-adopted.md)
- [Eight large uploads blocked every pack read](bug-uploads-block-reads.md)
- [`verify` accepted a log that instances refused](bug-verify-accepts-detached-slot.md)
- [`verify` and `repair` panicked after an overwritten slot](bug-verify-and-repair-panic.md)
- [`verify` called a restored fork with a fork damaged](bug-verify-fails-for-fork-of-fork.md)
- [`verify` hid damage on a busy repository](bug-verify-hides-damage-when-busy.md)
- [`verify` reported a store outage as a missing slot](bug-verify-reports-outage-as-missing-slot.md)
- [`verify` called a checkpoint damaged after a second of server errors](bug-verify-reports-transient-error-as-damage.md)
- [`verify` skipped the Git LFS objects of a deleted repository](bug-verify-skips-deleted-lfs.md)
- [versitygw overwrote a slot after an error of `getxattr`](bug-versitygw-slot-overwritten.md)
- [A warm instance never skipped damaged slots after its state](bug-warm-instance-stuck-on-damaged-slots.md)
- [An instance that only read kept serving a detached slot](bug-warm-reader-serves-detached-slot.md)
- [Trees that repeat one blob took repacks and clones past the memory limit](bug-wide-trees-exhaust-memory.md)
- [A panic in a worker ended the instance](bug-worker-panic-ends-instance.md)
- [`--slot 010` restored slot 8](bug-zero-padded-slot-is-octal.md)

## Leads that were examined

- [Leads on pins after a restore (open)](leads-blocked-rename.md)
- [Leads on the default branch and on logged paths](leads-default-branch-and-logged-paths.md)
- [Leads on fetches, hangs and memory](leads-fetch-and-memory.md)
- [Leads on names, purges and retries that were no bugs](leads-lifecycle-and-retries.md)
- [Leads in the log](leads-log.md)
- [Leads about merges, Git LFS and imports that are no bugs](leads-merges-and-imports.md)
- [Leads on the operator's commands](leads-operator-commands.md)
- [Two failures in a record of client requests that are no bugs](leads-record-check.md)
- [Leads on the remedies of `repair`](leads-repair-remedies.md)
- [Leads on restores](leads-restore.md)
- [Leads on sustained load and slow requests](leads-scale.md)
