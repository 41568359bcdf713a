# Bugs

One entry per bug: who found it, how it showed, its cause, its fix and its test. Models found and fixed them, and the groups by cause are model-labelled.
The [known issues](../../docs/known-issues.md) are those that remain. "Open" in a title is the state when the entry was written.

## A delayed write was judged by clocks, or not at all

- [An abandoned push reverted a rollback behind HAProxy](abandoned-push-reverts-rollback.md)
- [A stalled write undid a rollback from its first seconds (partly open)](early-rollback-is-undone.md)
- [A first import created a repository again after its deletion](first-import-undoes-deletion.md)
- [HAProxy resent a refused stalled call, which then undid a later change](haproxy-resends-refused-stalled-call.md)
- [A stalled push to an old URL reverted a rollback](old-url-push-reverts-rollback.md)
- [The only writer of a branch failed after a stall of the store (partly open)](own-branch-fails-after-stall.md)
- [The only writer of a branch failed after a stall, above 16,384 refs](own-branch-unordered.md)
- [After a stall, an earlier rollback failed the deletion of its branch](own-rollback-fails-push-after-stall.md)
- [A push on a partitioned instance reverted a rollback](partitioned-body-reverts-rollback.md)
- [A paused checkpoint stored erased ref names again](paused-checkpoint-outlives-erasure.md)
- [A response that was read after a pause widened the margin of late writes](paused-clock-sample-widens-margin.md)
- [A deletion at a paused instance deleted a later repository](paused-lifecycle-call-applies-late.md)
- [A delayed merge undid the rollback of a part of its source](paused-merge-undoes-rollback-of-rebased-source.md)
- [A delayed merge undid the rollback of a file that its source had renamed](paused-merge-undoes-rollback-of-renamed-file.md)
- [A paused purge destroyed a later deleted repository](paused-purge-destroys-later-deletion.md)
- [A paused purge pruned a later repository](paused-purge-prunes-later-repository.md)
- [A push at a paused instance undid a rollback after a rename, or with many refs](paused-push-still-undoes-rollback.md)
- [A paused repack stored a purged secret](paused-repack-stores-purged-secret.md)
- [A write in the socket of a paused instance undid a rollback](paused-socket-undoes-rollback.md)
- [A paused writer of a clone pack or a hint stored purged objects](paused-writer-stores-purged-copy.md)
- [A resumed instance refused new writes](resumed-instance-refuses-new-writes.md)
- [A slow `restore-ref` was taken for a stalled one](second-restore-ref-is-refused.md)
- [A slow push was refused after deletions of unrelated refs](slow-push-refused-after-unrelated-deletions.md)
- [An abandoned push over SSH reverted a rollback](ssh-abandoned-push-reverts-rollback.md)
- [One wrong `Date` of the store made an instance refuse valid tokens](stale-clock-sample.md)
- [The check against stalled calls refused valid writes (partly open)](stall-check-refuses-valid-writes.md)
- [A push with a stalled body reverted a rollback](stalled-body-reverts-rollback.md)
- [A stalled change of settings or merge undid a later change](stalled-call-applies-to-later-state.md)
- [A stalled create or fork call created a deleted repository again](stalled-creation-undoes-deletion.md)
- [A fork with a stalled body copied a later repository](stalled-fork-copies-later-repository.md)
- [A delayed import undid a later one](stalled-import-undoes-later-import.md)
- [A stalled push followed a later rename and undid a rollback](stalled-push-follows-later-rename.md)
- [A stalled `restore-ref` discarded a later push](stalled-restore-ref-discards-push.md)
- [A stalled retry undid the rollback of its first copy](stalled-retry-undoes-rollback.md)
- [Timestamps let a stalled push revert a rollback](store-clock-reverts-rollback.md)
- [A stalled push observed a later change, by a store clock without samples](unsampled-clock-admits-later-change.md)
- [A slow upload at a paused instance reached the next repository of its name](paused-slow-upload-reaches-next-repository.md)
- [A write that waited at a paused instance overwrote a later change](paused-write-overwrites-later-change.md)
- [Writes that waited at a paused instance reached the next repository of their name](paused-write-reaches-next-repository.md)
- [A push with an observed slot created a deleted repository again](unverified-push-recreates-repository.md)
- [A forward step of the store's clock ended every idempotency key (partly open)](clock-step-ends-idempotency-key.md)
- [A step of the store's clock let a keyed merge apply twice](clock-step-repeats-keyed-merge.md)
- [A late write is refused if the first sample of the store's clock was delayed (open)](delayed-first-clock-sample.md)
- [A stalled merge of `HEAD` landed another branch after a push had deleted the default branch](stalled-merge-of-head-lands-other-branch.md)
- [A forward step of the store's clock ended a purge's wait for Git LFS uploads](clock-step-ends-purge-wait.md)

## A repeated request was not recognized as a copy

- [A delayed copy of an applied lifecycle call reported that nothing was applied](delayed-copy-ignores-its-verdict.md)
- [The copy of a commit that created its branch got 409](displaced-creation-gets-stale.md)
- [A copy applied again once 64 other writes had displaced its key](displaced-key-applies-twice.md)
- [The copy of a restore-ref discarded later commits](displaced-restore-ref-discards-commits.md)
- [The copy of a rejected fork named the wrong repository](fork-rejection-name.md)
- [A rejection by the free old name was replayed under the new name](free-name-rejection-follows-rename.md)
- [A copy was told that its refs had changed, although they had not](key-after-other-deletions.md)
- [The copy of an applied commit got 400 or 404](keyed-commit-copy-gets-invalid.md)
- [A keyed copy was acknowledged in a detached or overwritten slot](keyed-copy-skips-slot-checks.md)
- [The copy of an applied push to an old URL was rejected](keyed-push-to-old-url-is-rejected.md)
- [Keyed pushes never ended after a repository returned to a name](keyed-pushes-livelock-after-rename.md)
- [The copy of a rename described a deleted repository as active](keyed-rename-copy-reports-deleted-repository.md)
- [A restore-ref that changed nothing applied again](keyed-restore-ref-applies-twice.md)
- [The copy of a push that had followed a rename was rejected](old-url-copy-is-rejected-after-apply.md)
- [A further rename rejected the copy of an applied push](old-url-copy-rejected-by-later-rename.md)
- [The retry of a lifecycle call applied twice after a pause or stall](paused-retry-applies-twice.md)
- [One git push applied twice after a broken connection](push-on-reused-connection.md)
- [The receipt of a redirect hid the rejection of a keyed push](redirect-receipt-hides-rejection.md)
- [The copy of a rejected keyed push applied under the new name](rejected-keyed-push-applies-under-new-name.md)
- [The copy of a rejected push followed a rename](rejected-keyed-push-follows-rename.md)
- [The copy of a rejected request applied if its name had never been used](rejection-for-unused-name-is-not-recorded.md)
- [A keyed push applied again after a rename](rename-forgets-idempotency-keys.md)
- [Repeating a protection of 501 patterns got 400](repeated-protection-is-invalid.md)
- [Git printed [remote rejected] for an applied push](resent-push-is-rejected.md)
- [A resent push with an idempotency key created an erased repository again](resent-push-recreates-erased-repository.md)
- [Open: behind a keep-alive proxy, one git push can apply twice](resent-push-reverts-rollback.md)
- [The copy of an applied merge was rejected as stale](applied-merge-is-reported-as-stale.md)
- [An applied write was reported as above the write rate](applied-write-is-reported-as-rate-limited.md)
- [Clock skew shortened the life of an idempotency key](clock-skew-shortens-idempotency-key.md)
- [A cold instance applied a keyed push again after a rename](cold-instance-repeats-push-after-rename.md)
- [A keyed rejection got the code `fenced` during a repair](fenced-refusal-reaches-client.md)
- [A keyed API commit was applied after its 409 or 404](keyed-commit-rejection-is-not-final.md)
- [The copy of a keyed fork ignored the first verdict under a ref limit](keyed-fork-ignores-first-verdict.md)
- [A keyed API commit with a patch applied twice](keyed-patch-commit-applies-twice.md)
- [The copy of an applied ref update got 400 in a repository of another object format](keyed-ref-update-copy-is-invalid.md)
- [The copy of a merge call deleted a source that the first call had kept](merge-copy-deletes-kept-source.md)
- [The copy of a merge call had another `deleted`](merge-copy-reports-other-deletion.md)
- [The copy of a keyed revocation was applied again](keyed-revocation-applies-twice.md)
- [The copy of a keyed merge blamed the store after a rewind](merge-copy-after-rewind-blames-store.md)
- [A keyed merge that got 403 made its retry merge an outdated commit](forbidden-keyed-merge-fixes-its-source.md)
- [The copy of a `restore-ref` that had got 404 was applied](keyed-restore-ref-applies-after-404.md)
- [The copy of a keyed merge lost the paths and the reason of its conflict](merge-copy-loses-conflict-reason.md)

## A name was taken for the identity of a repository

- [A clone failed after a rename and a repack](clone-fails-after-rename-and-repack.md)
- [A clone failed if a rename ended during its negotiation](clone-fails-during-rename.md)
- [A crashed rename refused API writes for an hour](crashed-rename-blocks-api-writes.md)
- [A crashed rename refused pushes for ever](crashed-rename-blocks-pushes.md)
- [The source of a crashed rename served outdated refs](crashed-rename-serves-stale-refs.md)
- [A damaged log of a former name prevented a deletion](damaged-former-log-blocks-deletion.md)
- [The event feed shows the cancellation of a rename twice (no bug)](feed-repeats-cancellation.md)
- [The default feed of a restored repository omitted its history](feed-starts-at-restore.md)
- [A Git LFS push failed if a rename preceded its verification](lfs-push-fails-across-rename.md)
- [A merge during a rename reported a rewind](merge-during-rename-reports-rewind.md)
- [A push to the old URL was rejected just after a rename](old-url-push-rejected-after-rename.md)
- [A redirect led to an unrelated repository](redirect-leads-to-unrelated-repository.md)
- [Pushes to an old URL failed with a credential helper](rename-breaks-credential-helper.md)
- [A rename dropped a pruning in progress](rename-during-pruning-keeps-objects.md)
- [A protocol v0 fetch failed after a rename](rename-during-v0-fetch.md)
- [A repeated erasure of logs deleted a later repository](repeated-erasure-deletes-later-repository.md)
- [A restore used the deletion of another repository](restore-selects-wrong-deletion.md)
- [A resumed rename destroyed the last copy](resumed-rename-destroys-repository.md)
- [A backup that overlapped a reverted rename lost the repository](reverted-rename-loses-repository.md)
- [An unfinished rename occupied a name that reads called renamed](unfinished-rename-occupies-old-name.md)
- [An interrupted rename blocked `namespace purge`](interrupted-rename-blocks-namespace-purge.md)
- [A merge reported an existing branch as deleted](merge-reports-existing-source-as-deleted.md)
- [A resumed `namespace purge` destroyed a later repository](paused-namespace-purge-deletes-later-repository.md)
- [A read-only instance failed the feed of a half-renamed repository](read-only-feed-fails-after-interrupted-rename.md)
- [A rename dropped the former values of the default branch](rename-drops-former-heads.md)
- [An unfinished import existed for writes, but not for reads](unfinished-import-exists-for-writes.md)
- [An unfinished import could be renamed](unfinished-import-is-renamed.md)
- [The restore of an unfinished import exited with 0](restore-of-unfinished-import-succeeds.md)
- [`namespace purge` missed a fork under a former name of the source](namespace-purge-takes-fork-for-source.md)
- [A refused merge copied its fork's history into the next repository of the name](refused-merge-copies-into-next-repository.md)

## A request relied on state that changed meanwhile

- [A thin pack failed while one of its own delta bases was condemned](condemned-ref-delta-push.md)
- [A shallow fetch failed while another branch was purged](deepen-during-purge.md)
- [A thin push read file names of a deleted repository](deleted-repository-delta-base.md)
- [A deleted repository was readable by ID for 10 s](deleted-repository-is-readable-by-id.md)
- [A thin push was rejected for a large base that the repository had](large-base-read-from-stale-state.md)
- [A merge got status 500 or 504 during a deletion or a purge](merge-during-deletion-or-purge.md)
- [A pruning failed a merge from a fork](pruning-fails-merge-from-fork.md)
- [A thin pack was refused after one of its own delta bases was pruned](push-refused-for-own-base-after-pruning.md)
- [A fetch omitted a tag that was acknowledged before it began](stale-include-tag.md)
- [`verify` hid damage on a busy repository](verify-hides-damage-when-busy.md)
- [A shared push was attributed only to the call that built it](batched-merge-has-wrong-actor.md)
- [A `blocked` result named no missing check](blocked-merge-names-no-check.md)
- [A canceled renewal reserved a branch after its merge](canceled-renewal-reserves-branch.md)
- [A merge was `up_to_date` because another call had squashed its source](concurrent-squash-makes-merge-up-to-date.md)
- [Concurrent pushes exceeded `--max-refs` above 1,000 refs](max-refs-is-inexact-above-1000.md)
- [A merge landed a source that had advanced and was then rewritten](merge-lands-advanced-and-rewritten-source.md)
- [A merge never ended while its source was fast-forwarded to stored commits](merge-starves-while-source-fast-forwards.md)
- [A pending merge landed a source that had been deleted or replaced (partly open)](merge-lands-withdrawn-source.md)
- [A merge changed a denied path of a branch that had just become the default](merge-misses-change-of-default-branch.md)
- [The response of a merge had no slot](merge-response-has-no-slot.md)
- [An outdated instance did not mark a force push to the new default branch](outdated-instance-omits-forced-mark.md)
- [A check that was deleted during a merge failed the whole call](removed-check-fails-merge-call.md)
- [Instances could plan different repacks, and a test failed at random](repack-plan-depends-on-merged-pack.md)
- [`Packlog-Slot` was older than the refs of its response](slot-header-precedes-refs.md)
- [`delete_sources` deleted a branch whose work the target no longer had](source-deletion-ignores-target.md)
- [A merge landed a source that was rewritten after its observed slot](merge-lands-source-rewritten-after-observed-slot.md)
- [A write changes a denied path after the default branch was replaced or rewound during its upload](push-misses-change-of-trusted-branches.md)
- [A push that waited for a reservation missed a pruning](reserved-push-misses-pruning.md)
- [`restore-ref` ignored the observed slot if it changed nothing](unchanged-restoration-ignores-observed-slot.md)

## Collection or a purge covered the wrong keys

- [Collection deleted another program's keys](collection-deletes-foreign-keys.md)
- [A delayed copy of a push outlived a purge](delayed-pack-outlives-purge.md)
- [The disk cache kept expired data](disk-cache-keeps-expired-data.md)
- [`gc` postponed a server's short retention](gc-postpones-short-retention.md)
- [A Git LFS object in flight outlived a purge](late-lfs-object-outlives-purge.md)
- [Sweeps never found a paused deletion](lost-due-marker-keeps-deleted-repository.md)
- [A pruning dropped the batches of a running import](pruning-drops-import-batches.md)
- [A purge left the multipart upload of a fork](purge-leaves-multipart-upload-of-fork.md)
- [The purge of a reused name never succeeded](purge-of-reused-name-never-succeeds.md)
- [A purge missed the fork of a former name](purge-skips-fork-of-former-name.md)
- [A purge missed the fork of a name that the backup lacked](purge-skips-fork-of-lost-name.md)
- [A purge took a fork for the source](purge-skips-fork-under-former-name.md)
- [Collection released the link of a restored repository](purge-skips-restored-former-repository.md)
- [Repeated purges left thousands of due markers](repeated-purges-accumulate-markers.md)
- [Frequent collections with zero grace starved a slow upload](short-grace-starves-slow-push.md)
- [Sweeps skipped repositories that they had never visited](sweeps-skip-unvisited-repositories.md)
- [A push stored erased slots in the tail again](tail-restores-erased-slots.md)
- [A damaged record under `purges/` blocked every purge of its name](damaged-purge-record.md)
- [A checkpoint that the network delayed outlived an erasure for good](delayed-checkpoint-outlives-erasure.md)
- [Collection kept asking for `recover` on a versioned MinIO bucket](empty-lfs-prefix-demands-recovery.md)
- [Commit IDs outlasted an erasure in the records of a purge](erasure-keeps-purge-records.md)
- [An erasure left the tenant's actors in the logs of other namespaces](erasure-keeps-related-logs.md)
- [`erase-logs` failed after a successful purge, and named no fork](erasure-names-no-fork.md)
- [A final purge missed a delayed upload in a former holder](final-purge-misses-former-holder.md)
- [The purge of a fork deleted the uploads that a repair of its source needs](fork-purge-deletes-uploads-of-source.md)
- [`gc --grace 0s` without a name never ended](gc-revisits-own-markers.md)
- [A log without a repository blocked the erasure of its namespace](log-without-repository-blocks-erasure.md)
- [`namespace purge` sent requests in proportion to the square of the forks](namespace-purge-is-quadratic.md)
- [A collection that was paused across an erasure asked for `recover`](paused-collection-demands-recovery.md)
- [A purge of a SHA-1 ID succeeded on a SHA-256 repository](purge-accepts-other-object-format.md)
- [A purge deleted an expired ref, and destroyed its commits at once](purge-destroys-expired-ref.md)
- [A purge succeeded while a fork kept every Git LFS object](purge-ignores-lfs-holders.md)
- [A purge missed the garbage of an expired fork](purge-misses-expired-fork.md)
- [The command that a purge printed destroyed unrelated data](purge-remedy-destroys-other-data.md)
- [`purge --all-unreachable` never succeeded while agents amended their branches](purge-starves-on-busy-repository.md)
- [A clock that was briefly a month behind ended the retention of earlier changes](slow-clock-ends-retention.md)
- [Collection deleted the packs of a fork whose missing pin it had reported](source-ignores-missing-pin.md)
- [The record of an unfinished purge blocked every later purge of its name](stale-purge-record.md)
- [A branch that a template had deleted blocked the purge of a tenant](template-blocks-namespace-purge.md)
- [A slot that MinIO could not read blocked `erase-logs`](unreadable-slot-blocks-erasure.md)
- [A purge named an unrelated repository as a holder](purge-blames-unrelated-repository.md)
- [`erase-logs` exited with 0 in a restored bucket although a related log remained](backup-omits-erasure-records.md)
- [An erasure deleted the packs of another tenant's repository](erasure-deletes-linked-packs.md)
- [An erasure left the actor of a fork in its source's log](erasure-keeps-actor-of-old-pin.md)
- [A name's next owner could read the ref names and actors of a purged repository](later-token-reads-purged-history.md)
- [`namespace purge` advised the destruction of a newer repository](namespace-purge-blames-later-repository.md)
- [A purge failed although its objects were gone](purge-fails-after-name-reuse.md)
- [`purge --all-unreachable` failed on a pack that MinIO cannot read](purge-fails-on-corrupt-pack.md)
- [A purge leaves the content of a Git LFS file](purge-keeps-lfs-object.md)
- [After `recover`, a purge took a later repository of a name for the source](purge-mistakes-source-of-linked-repository.md)
- [Snapshots had outdated purge records](snapshot-misses-purge-records.md)
- [The log of another namespace's fork kept the ref names of an erased tenant](purged-fork-keeps-erased-ref-names.md)
- [One of two concurrent erasures exited with 1](concurrent-erasures-fail.md)
- [A purge named the source of an earlier fork of its name as a holder](purge-blames-source-of-earlier-fork.md)
- [A creation during an erasure got `already_exists` for a free name](creation-during-erasure-reports-taken-name.md)
- [A configured policy kept the snapshots with a purged secret](configured-policy-keeps-purged-secret.md)
- [`namespace purge` missed a repository that was renamed as it started](namespace-purge-misses-renamed-repository.md)
- [A purge leaves copies in noncurrent versions, caches and backups (open)](purge-leaves-copies-outside-the-bucket.md)
- [`purge --object` failed for attempts that it had repeated](purge-reports-superseded-attempts.md)
- [One damaged fork of a template blocked the purge of every other tenant](damaged-sibling-blocks-namespace-purge.md)
- [A policy that denied `rates/` failed collection, and `doctor` passed](denied-prefix-fails-collection.md)
- [A store's clock that is ahead ends the retention period early (open)](fast-store-clock-ends-retention.md)
- [`namespace purge` left the upload of an uncommitted first push](namespace-purge-skips-name-without-log.md)
- [The former name of a live repository blocked `erase-logs` of its namespace](renamed-repository-blocks-erasure.md)
- [Another tenant's fork of the same template blocked `namespace purge`](sibling-fork-blocks-namespace-purge.md)
- [A branch expired seconds after an update, because the store's clock had been behind](slow-store-clock-expires-ref.md)
- [`namespace purge` claimed another tenant's objects after a transfer](transferred-repository-blocks-namespace-purge.md)
- [`namespace purge` ignored a transferred repository whose former name was used again](namespace-purge-ignores-transfer-under-reused-name.md)
- [A paused collection stored a purged secret while it finished the pruning of a purge](paused-retirement-stores-purged-secret.md)
- [`namespace purge` ignored the Git LFS objects of a transferred repository](namespace-purge-ignores-lfs-of-transferred-repository.md)
- [A corrupt pack of another tenant's fork failed `namespace purge`](corrupt-fork-blocks-namespace-purge.md)

## A copy of the bucket was no snapshot

- [A fork that expired during a backup kept its pin for ever](backup-overlaps-expiry.md)
- [Unpinned packs had no grace period](backup-overlaps-pin-release.md)
- [A backup that overlapped a rename lost the repository](backup-overlaps-rename-undetected.md)
- [A restored fork released the pin of another fork](completed-fork-releases-other-pin.md)
- [Two recoveries of one fork failed the restore's `gc`](concurrent-recoveries-collide.md)
- [A deleted fork whose pin a backup had lost was not restorable](deleted-fork-is-not-completed.md)
- [A deleted fork lost a pack after a restore](deleted-fork-keeps-pin-problem.md)
- [A deleted fork of a name that the backup lacked lost its packs](deleted-fork-of-lost-name-loses-packs.md)
- [An unfinished backup damaged the previous one, and a finished one kept purged objects](failed-backup-damages-previous-backup.md)
- [`verify` advised a `gc` that changed nothing](gc-cannot-repair-pin-of-lost-name.md)
- [Every fork of a restored fork copied all of it](later-forks-copy-everything.md)
- [An orphan upload with many Git LFS objects blocked pushes](orphan-lfs-batch-blocks-pushes.md)
- [One orphan pin could occupy a collection for days](orphan-pin-fences-without-bound.md)
- [After a backup across the promotion of a fork, a cycle of pins kept a deleted repository](pin-cycle-keeps-deleted-repository.md)
- [After a backup across the promotion of a fork, a deleted fork lost its packs](promoted-fork-loses-packs-of-deleted-fork.md)
- [A purge missed a fork whose pin a backup had lost](purge-skips-completed-fork.md)
- [After a restore, a purge skipped a name without a log](purge-skips-name-without-log.md)
- [A recreated rename target lost its packs](recreated-rename-target-loses-packs.md)
- [A recreated rename target was not recognized](recreated-target-is-not-recognized.md)
- [After a backup across a rename cycle, `gc` created a deleted repository again](rename-cycle-keeps-deleted-repository.md)
- [A repeated rename shared the ID of a lost pin](repeated-rename-shares-pin-id.md)
- [A restore made a collected deletion committable again](restore-commits-collected-orphan.md)
- [A restored fleet committed a push that relied on slots which the backup lacked](restore-commits-dependent-push.md)
- [A restored fleet committed a repack whose output the backup lacked](restore-commits-missing-repack.md)
- [A purge kept an upload from past the end of a restored log](restore-purge-keeps-secret.md)
- [A restore reinstated revoked tokens](restore-reinstates-tokens.md)
- [A restored Git LFS object is never collected](restored-lfs-object-is-never-collected.md)
- [A restored pin without a fork was never released](restored-orphan-pin-is-never-released.md)
- [A restored push of 0.2.0 was committed if its timestamp followed an instance's start](restored-push-with-later-timestamp.md)
- [After a restore, `verify` reported an intact renamed repository as damaged](restored-rename-with-fork-fails-verify.md)
- [After a restore, reusing a lost name deleted the Git LFS objects of its restorable fork](reused-name-deletes-lfs-objects-of-deleted-fork.md)
- [After a restore under 0.2.0, reusing a lost name deleted the Git LFS objects of its fork](reused-name-deletes-lfs-objects-of-unlinked-fork.md)
- [The restore's collection deleted the packs of a fork](slow-restore-deletes-packs-of-fork.md)
- [`gc` before a `repair` deleted a Git LFS object at once](unregistered-lfs-object-has-no-grace.md)
- [`verify` called a restored fork with a fork damaged](verify-fails-for-fork-of-fork.md)
- [A backup accepted another store](backup-accepts-other-store.md)
- [`backup create` failed in a versioned bucket with the documented permissions](backup-fails-in-versioned-bucket.md)
- [`backup create` failed on a slow uplink](backup-fails-on-slow-uplink.md)
- [`backup create` missed changes that left no marker (partly open)](backup-misses-unmarked-change.md)
- [`backup create` did not notice a lost last slot](create-ignores-lost-last-slot.md)
- [Release 0.3.0 could not serve a restored backup from before the upgrade](earlier-release-refuses-restore.md)
- [`backup create --full` never ended beside a schedule](full-backup-starves.md)
- [A killed restore of one repository could not be repeated after the next snapshot](killed-repository-restore-is-not-repeatable.md)
- [`verify` and `restore` did not name the forks that a lost object damaged](lost-file-names-no-fork.md)
- [One lost Git LFS object blocked the restore of its repository](lost-lfs-object-blocks-restore.md)
- [A lost list of revocations blocked every restore](lost-revocations-block-restore.md)
- [On MinIO, one corrupt object of a backup blocked every restore](minio-corrupt-blob-blocks-restore.md)
- [A fork's own copies omitted its inherited Git LFS objects](own-copies-omit-lfs-objects.md)
- [`recover` destroyed a repository that was renamed twice, or deleted and restored](recover-deletes-renamed-or-restored-repository.md)
- [`recover` discarded old data despite `--max-lag`](recover-ignores-age-of-defect.md)
- [`recover` took a truncated or corrupt pack for an intact one](recover-ignores-damaged-pack.md)
- [`recover` ignored the slots that a repair had rebuilt](recover-ignores-repaired-slots.md)
- [The repetition of a restore did not read the original bucket](repeated-restore-omits-revocations.md)
- [Collection deleted the packs of a restored fork](restore-loses-fork-of-damaged-source.md)
- [A restore took an emptied bucket for one without revocations](restore-trusts-emptied-bucket.md)
- [Snapshots lacked the packs of a fork whose pin had vanished](snapshot-omits-files-of-vanished-pin.md)
- [Snapshots omitted a Git LFS object that a rebuilt slot had registered](snapshot-omits-lfs-object-of-repaired-slot.md)
- [A repository beyond repair could not be replaced from a backup](unrepairable-repository-cannot-be-replaced.md)
- [A repeated restore reported no problem for a repository of an earlier snapshot](repeated-restore-hides-outdated-repository.md)
- [Snapshots kept the actor that an erasure had removed from a source's log](backup-keeps-erased-pin-actor.md)
- [Every backup command exited with 5 after `recover`](backup-reports-unused-lfs-object.md)
- [`recover` deleted the old packs of a repository whose whole log was missing](recover-deletes-packs-of-missing-log.md)
- [A repeated restore mixed its slots with those of a new repository](repeated-restore-interleaves-logs.md)
- [Pushes to a restored repository logged `storing a hint failed`](restore-logs-hint-failures.md)
- [`recover` reported as missing a log that it had recovered](recover-reports-recovered-log-as-missing.md)
- [`recover` rolled back an old log that ended before a repack](recover-rolls-back-repacked-log.md)
- [`recover` rolled back a gap of old slots before a recent push](recover-rolls-back-old-gap.md)
- [Collection deleted what `recover` had kept for a fork without a log](collection-deletes-packs-of-fork-without-log.md)
- [`recover` created the middle name of two renames again](recover-revives-middle-name.md)
- [A later write, or a `repair` without effect, resolved a slot that `recover` had reported](later-write-resolves-reported-slot.md)
- [`recover` redirected two names to each other](recover-redirects-names-in-cycle.md)
- [The advice for a reported name omitted `--max-lag`](recover-advice-omits-max-lag.md)
- [A corrupt slot hid a missing last slot from `recover`](recover-misses-slot-after-corrupt-one.md)
- [`recover` redirected a middle name to a repository that it could not keep](recover-redirects-to-incomplete-repository.md)
- [`recover` left no name with a repository that had been renamed back (partly open)](recover-loses-repository-renamed-back.md)
- [`repair` ignored its copy of a reset if the next slot was damaged too](repair-ignores-copy-of-reset.md)
- [A `repair` that was killed after its reset left the name blocked](killed-repair-leaves-slot-reported.md)
- [`repair` could not rebuild a slot whose time was in the state](repair-compares-lost-time.md)
- [`repair` reordered a Git LFS removal, and applied a superseded merge](repair-reorders-version-4-operations.md)

## Stored bytes were trusted to remain

- [After a repair, every push failed on a slot before the reset](reset-relies-on-earlier-slots.md)
- [An upload that relied on a lost slot was committed in another history](upload-relies-on-lost-slot.md)
- [A push missed bytes that were appended to one of the last two slots](appended-slot-bytes-undetected.md)
- [An instance acknowledged its own upload after the store's crash had damaged it](author-acknowledges-damaged-upload.md)
- [A combiner committed an upload that the store's crash had damaged](combiner-commits-damaged-upload.md)
- [A damaged clone pack fails clones (partly fixed)](damaged-clone-pack-fails-clones.md)
- [A damaged slot under a checkpoint blocked pushes](damaged-old-slot-blocks-pushes.md)
- [One push in 8 was answered before a checkpoint covered a damaged slot](due-checkpoint-skips-cover.md)
- [A new fork kept a damaged inherited pack](fork-keeps-damaged-inherited-pack.md)
- [The latest checkpoint hid a detached slot](latest-checkpoint-hides-detached-slot.md)
- [A lost Git LFS object could not be uploaded again](lost-lfs-object-cannot-be-uploaded.md)
- [A lost pack kept a deleted repository in the bucket](lost-pack-blocks-removal.md)
- [A retried slot write joined two histories](lost-slot-overwrites-later-push.md)
- [A retried slot write left a gap and answered `ok`](lost-slot-then-retried-write.md)
- [After a loss of slots, a combiner committed a push that relied on one](lost-slots-commit-dependent-push.md)
- [A busy instance continued after lost slots](lost-slots-under-busy-instance.md)
- [A pruning deleted the only intact copy of a reachable object](pruning-deletes-only-intact-copy.md)
- [A pruning relied on a damaged copy in a newer pack](pruning-relies-on-damaged-newer-pack.md)
- [A fork's lost pack failed every purge of its source](purge-fails-for-lost-pack-of-deleted-fork.md)
- [A purge exited with 0 although it could not know a lost pack's objects](purge-ignores-lost-pack.md)
- [A push got `ok` on a log that cold instances could not read](push-follows-undetected-slot-damage.md)
- [After the loss of a pack, a push of the same objects stayed unfetchable](repeated-push-stays-unfetchable.md)
- [The retirement of condemned packs relied on a damaged pack](retirement-relies-on-damaged-pack.md)
- [A retried slot write could fill a lost slot below a surviving one](retried-slot-write-fills-gap.md)
- [After the loss of the newest slot, the feed and `restore-ref` answered 500](scan-of-lost-slot-answers-500.md)
- [A lost write on the spool disk destroyed a repository](spool-damage-destroys-repository.md)
- [A damaged spool file was stored as a Git LFS object](spool-damage-loses-lfs-object.md)
- [Store errors were logged as a damaged slot](store-errors-log-damaged-slot.md)
- [A sync reloaded a replaced slot forever](sync-reloads-replaced-slot-forever.md)
- [`verify` accepted a log that instances refused](verify-accepts-detached-slot.md)
- [`verify` skipped the Git LFS objects of a deleted repository](verify-skips-deleted-lfs.md)
- [A warm instance never skipped damaged slots after its state](warm-instance-stuck-on-damaged-slots.md)
- [An instance that only read kept serving a detached slot](warm-reader-serves-detached-slot.md)
- [A consumer of the feed missed the reset of a repair (partly open)](feed-consumer-misses-reset.md)
- [A push was validated on the latest checkpoint of a lost history](lost-latest-validates-push.md)
- [The receipt of a lost slot suppressed the webhook of a later one](stale-receipt-suppresses-webhook.md)
- [On MinIO, a slot that only the tail held failed every push on a cold instance](unwritten-tail-slot-blocks-pushes.md)

## A store departs from the behavior of S3

- [Commands that once printed too little (not reproduced)](commands-print-too-little.md)
- [`doctor` passed a store that ignores ranges](doctor-accepts-ignored-ranges.md)
- [Every gc failed without the permission to list multipart uploads](gc-fails-without-multipart-listing.md)
- [A repository named `.sgwtmp` got 404 on versitygw](hidden-name.md)
- [On MinIO, each API read waited for a damaged slot that a checkpoint covered](minio-api-reads-wait-for-covered-slot.md)
- [On MinIO, a backup omitted a slot with damaged metadata](minio-backup-omits-damaged-slot.md)
- [On MinIO, a covered damaged slot failed pushes while the store throttled](minio-covered-slot-fails-pushes-under-throttling.md)
- [One flipped bit in a checkpoint made a repository unreadable on MinIO](minio-damaged-checkpoint.md)
- [A damaged list of tips on MinIO stalled clones](minio-damaged-clone-tips-stall-clones.md)
- [One flipped bit in a large ref table made a repository unreadable on MinIO](minio-damaged-large-ref-table.md)
- [A damaged tip hint on MinIO failed every gc](minio-damaged-tip-hint-fails-gc.md)
- [The election of a combiner turned MinIO's overwrite into a damaged log (partly open)](minio-election-damages-log.md)
- [An unreadable newest slot made `verify` call slot 1 missing on MinIO](minio-empty-slot-misleads-verify.md)
- [An empty listing gave stale refs and 404](minio-file-limit.md)
- [MinIO could overwrite the first copy of a keyed merge](minio-first-merge-overwritten.md)
- [A purge left a multipart upload after a restart of MinIO](minio-forgets-multipart-uploads.md)
- [Lists and collection trusted an incomplete listing of MinIO (partly open)](minio-listing-omits-repositories.md)
- [Multipart uploads were never collected on MinIO](minio-multipart-orphan.md)
- [A partial slot write blocks a repository on MinIO (partly fixed)](minio-partial-slot.md)
- [A MinIO with several pools can pass the start-up probe](minio-pools-pass-probe.md)
- [MinIO could overwrite a revision of the revocation list](minio-revocation-overwritten.md)
- [MinIO overwrites a slot after a read error (partly open)](minio-slot-overwritten.md)
- [On MinIO, two adjacent damaged slots blocked a warm instance](minio-two-damaged-slots-block-warm-instance.md)
- [On MinIO, no checkpoint could cover a slot with damaged metadata](minio-unlisted-slot-delays-every-push.md)
- [On MinIO, `repair` could not handle a damaged slot or upload](minio-unreadable-key-blocks-repair.md)
- [On MinIO, `verify` and `repair` missed a slot with damaged metadata](minio-verify-misses-damaged-head.md)
- [On MinIO, a warm instance did not skip a damaged slot that a checkpoint covered](minio-warm-instance-stuck-on-damaged-slot.md)
- [`verify` reported a store outage as a missing slot](verify-reports-outage-as-missing-slot.md)
- [`verify` called a checkpoint damaged after a second of server errors](verify-reports-transient-error-as-damage.md)
- [versitygw overwrote a slot after an error of `getxattr`](versitygw-slot-overwritten.md)
- [A combiner built on a slot that MinIO then overwrote](minio-combiner-builds-on-overwritten-slot.md)
- [A pack that MinIO could not read defeated the recovery from a clone](minio-corrupt-pack-blocks-recovery.md)
- [On MinIO, pushes failed when temporary credentials expired](minio-credential-expiry-fails-pushes.md)
- [On MinIO, a repaired log was never backed up again](minio-repaired-log-is-never-backed-up.md)
- [`serve` accepted a store that does not sync its writes](serve-accepts-store-without-sync.md)
- [Behind a proxy, a purge left the multipart parts of a crashed push on MinIO](store-profile-misses-multipart-parts.md)
- [A sweep never ended if a listing began with an empty page](sweep-loops-on-empty-page.md)
- [A proxy that hid MinIO's headers disabled the defenses against its defects](unrecognized-store-has-no-overwrite-defense.md)
- [MinIO answered with another tenant's object](minio-returns-other-object.md)
- [In a versioned bucket, a read error of MinIO hid an acknowledged push](minio-returns-other-delete-marker.md)
- [With MinIO's compression, a larger object of 0.4.0 reached another repository](minio-returns-other-compressed-object.md)
- [MinIO answered with another repository's object of equal size](minio-returns-other-object-of-equal-size.md)

## `repair` inferred what the log did not record

- [A busy instance decides writes on its state before a repair](busy-instance-decides-on-state-before-repair.md)
- [A damaged checkpoint made an instance report an old repair as a lost slot](damaged-checkpoint-reports-old-repair.md)
- [The remedy for a damaged slot dropped its push if that slot was the newest](damaged-head-remedy-drops-push.md)
- [The truncated upload of an abandoned push blocked `repair`](damaged-orphan-blocks-repair.md)
- [`repair` prescribed a deletion after which it still refused](discarded-slot-cannot-be-rebuilt.md)
- [The write that detected a repair was decided on the old state](first-write-after-repair-uses-old-state.md)
- [After `repair --force`, a lost slot counted as an empty one](lost-slot-reads-as-empty.md)
- [`repair` committed an upload of a lost history](repair-adopts-foreign-upload.md)
- [`repair` advised deleting the only copy of a push](repair-advises-deleting-live-pack.md)
- [`repair` applied a push that a protection had rejected](repair-applies-rejected-push.md)
- [`repair` made a damaged upload live](repair-commits-damaged-upload.md)
- [`repair` copied a slot from the tail of a lost history](repair-copies-outdated-tail.md)
- [`repair` applied a rejected rollback in place of an acknowledged push](repair-drops-acknowledged-push.md)
- [`repair` silently dropped a push of a deleted repository](repair-drops-ref-of-deleted-repository.md)
- [`repair` refused a log whose lost slot held a fence](repair-fails-after-collection.md)
- [`repair` failed on the slot that it had just written](repair-fails-on-its-own-write.md)
- [`repair` hid an ambiguity, and advised a `--force` that broke a branch](repair-force-breaks-branch-of-winner.md)
- [`repair` did not handle a slot that follows a lost one](repair-ignores-replaced-slot.md)
- [`repair` ignored the tail, refused intact logs and omitted lost uploads](repair-omits-lost-upload.md)
- [`repair` refused a slot with an `unverified` verdict](repair-refuses-unverified-verdict.md)
- [`repair` rejected the second of two successive pushes](repair-rejects-successive-push.md)
- [The remedy for a reused slot number did not name the lost push](repair-remedy-omits-lost-push.md)
- [`repair` searched for many minutes](repair-search-is-unbounded.md)
- [After a repair, pushes waited for a replay of the whole log](repair-stalls-pushes-for-full-replay.md)
- [After a repair by 0.2.0, a running instance checkpointed its old state](repair-without-marker-is-overwritten.md)
- [Two logs that pinned each other could not be repaired](repairs-wait-for-each-other.md)
- [A running instance checkpointed its old state after a repair](running-instance-checkpoints-after-repair.md)
- [A reloaded log adopted the upload that its author refused after a repair](upload-refused-after-repair-is-adopted.md)
- [`repair --prefer` could not tell two pushes of one commit apart](preference-matches-rejected-push.md)
- [`repair` exited with 0 while clones failed](repair-hides-remaining-damage.md)
- [`repair` made a copy of a damaged pack live, and failed for a lost one](repair-rekeys-damaged-pack.md)
- [A repair dropped the pin of a fork, and collection then deleted the fork's packs](repair-unpins-fork.md)
- [The rollback of a log went back to an old loss that a checkpoint covered](rollback-ignores-checkpoint.md)
- [`repair` did not know the dependencies of a merge](repair-ignores-required-refs.md)
- [After `repair`, a restoration used a guessed slot of an update](repair-moves-update-to-earlier-slot.md)
- [`repair` ignored a `--prefer` that matched no push](repair-ignores-unknown-preference.md)
- [`repair` left a gap at a slot that was lost while it ran](repair-leaves-gap-at-vanished-slot.md)

## Memory was not accounted for

- [A body of many small elements exceeded the memory limit](api-body-elements-memory.md)
- [Requests for hundreds of uncached repositories exceeded the memory limit](cold-states-memory.md)
- [Commits to a large directory exceeded the memory limit](commit-exceeds-memory-limit.md)
- [Tens of millions of parents took a repack past the memory limit](commit-graph-parents-memory.md)
- [Event pages exceeded the memory limit](event-page-memory.md)
- [A fetch was refused for the memory of an optional delta](fetch-refused-for-optional-delta.md)
- [A fetch reserved at most 48 MiB, whatever it walked](fetch-walk-memory.md)
- [A high `GOMEMLIMIT` overrode a lower `--memory-limit`](gomemlimit-above-memory-limit.md)
- [Pushes of many refs to many repositories take another instance past its memory limit (open)](large-slots-of-many-repositories-memory.md)
- [The build of a tree snapshot reserved no memory](layer-build-memory.md)
- [Unfinished Git LFS batches exceeded the memory limit](lfs-batch-memory.md)
- [States with many Git LFS objects exceeded the memory limit](lfs-states-exceed-memory-limit.md)
- [Pushes of many refs took instances past their memory limit](manifest-memory.md)
- [A commit with 4,000 parents took a repack past the memory limit](many-parents-repack-memory.md)
- [A merge of many sources exceeded the memory limit](merge-exceeds-memory-limit.md)
- [A merge was refused for an estimate, and its conflicts had no bound](merge-memory-estimates.md)
- [Concurrent prunings exceeded the memory limit](pruning-sweep-exceeds-memory-limit.md)
- [A valid push of 300 KB held 1,300 MiB](push-memory-amplification.md)
- [A push reserved no memory for the objects that it refers to](push-references-memory.md)
- [Ref listings of cold repositories exceeded the memory limit](ref-listings-memory.md)
- [Slow clients of many repositories exceeded the memory limit](refs-of-slow-clients-memory.md)
- [A push that renames 400,000 files was refused at a limit of 256 MiB](rename-push-refused-for-memory.md)
- [A repository restore reserved no memory](restore-reserves-no-memory.md)
- [Running HTTP/2 advertisements exceed the memory limit](running-advertisements-exceed-memory-limit.md)
- [A scan of the log read 32 slots ahead, whatever their size](scan-reads-large-slots-ahead.md)
- [Slow downloads of raw files exceeded the memory limit](slow-download-memory.md)
- [Reads of a small repository exceeded the memory limit](small-repository-reads-memory.md)
- [Concurrent pushes over SSH or HTTP/2 exceeded the memory limit](ssh-pushes-exceed-memory-limit.md)
- [Stalled event streams exceeded the memory limit](stalled-event-streams-memory.md)
- [The state cache did not count cached slots](state-cache-omits-slot-frames.md)
- [One page of a recursive tree exceeded the memory limit](tree-page-memory.md)
- [Unfinished request headers took an instance past the memory limit](unauthenticated-headers-memory.md)
- [HTTP/2 streams without a token exceeded the memory limit](unauthenticated-http2-streams-memory.md)
- [Unread HTTP/2 responses exceeded the memory limit](unread-http2-responses-memory.md)
- [Trees that repeat one blob took repacks and clones past the memory limit](wide-trees-exhaust-memory.md)
- [One blame exceeded the memory limit](blame-response-memory.md)
- [A path of slashes exceeded the memory limit](change-path-slashes-memory.md)
- [A cold instance refused a commit that a warm one accepted](cold-instance-refuses-commit.md)
- [API commits did not reserve the memory of .gitattributes](commit-attributes-memory.md)
- [A comparison below a long path did not reserve that path](comparison-path-prefix-memory.md)
- [A refused search pattern took 180 MiB](grep-pattern-memory.md)
- [Idle SSH connections exceeded the memory limit](idle-ssh-connections-exceed-memory-limit.md)
- [Reads inflated large trees and tags without a reservation](large-tree-reads-memory.md)
- [One search of a file with a very long name exceeded the memory limit](long-file-name-memory.md)
- [A list of all changes ran with less memory than it needed](many-changes-memory.md)
- [The candidates of a rebase exceeded the memory limit](rebase-candidates-memory.md)
- [A long revision in a body exceeded the memory limit](revision-suffixes-memory.md)
- [Reads that waited for memory held their commit graphs](waiting-reads-hold-memory.md)
- [A backlog of large slots exceeded the memory limit](webhook-backlog-memory.md)
- [Filtered event streams exceeded the memory limit](filtered-streams-exceed-memory-limit.md)
- [Slow readers of a large page of events blocked clones](slow-feed-readers-hold-memory.md)

## Work starved or blocked other work

- [With the `group` strategy, a quiet instance almost never won a slot](attachment-check-starves-group-strategy.md)
- [A claim blocked other namespaces](claim-blocks-other-namespace.md)
- [A clone pack above the spool size made other pushes fail](clone-pack-window-refuses-pushes.md)
- [Listings of uncached repositories starved clones](cold-listings-starve-clones.md)
- [Pushes beyond about 4,000 concurrent transfers per GiB, or 2,300 over SSH, are refused (open)](concurrent-transfers-are-refused.md)
- [Idle event streams blocked reads of uncached repositories](event-streams-block-cold-reads.md)
- [Hundreds of event streams starved the clones of their repository](event-streams-starve-clones.md)
- [Sequential commands each waited for the previous one to combine](exited-combiner.md)
- [A clone of a large file failed during a collection](large-entry-fails-without-spare-spool.md)
- [A large merge that kept losing blocked later ones](large-merge-blocks-small-merges.md)
- [Pushes above 64 KiB starved on a slow store with failed requests](large-pushes-starve-on-flaky-store.md)
- [A layer build and a repack could wait for each other](layer-build-deadlocks-with-repack.md)
- [Another tenant's slow clones made advertisements fail](listing-refused-for-spool.md)
- [One namespace's list requests delayed another's pushes](lists-delay-other-tenant.md)
- [`ls-refs` waited behind queued clones](ls-refs-waits-behind-clones.md)
- [Small pushes starved a push of 400,000 refs](many-refs-starved.md)
- [A merge whose attempt took over a minute starved](merge-slower-than-a-minute-starves.md)
- [A slow merge starved on an instance that also served reads](merge-starves-on-instance-with-readers.md)
- [Merges that changed nothing blocked those into other branches](merges-block-other-branches.md)
- [One committer starved the merges into its branch](merges-starved-by-one-committer.md)
- [A `group` instance starved a cooperative one](mixed-strategies-starved.md)
- [The oldest merge request was never served](oldest-merge-request-starved.md)
- [Instances neither repack nor offer a pack that exceeds the spool](packs-above-spool-size.md)
- [A pruning was refused the disk space that it had reserved](pruning-exhausts-own-spool-share.md)
- [Pruning failed above one pack's objects](pruning-fails-above-pack-limit.md)
- [HTTP/2 clients that read lost responses, also those of applied writes](reading-http2-clients-lose-responses.md)
- [Mass deletions starved the creation of a branch](ref-creation-starved-by-deletions.md)
- [A regrouping waited forever for its own claim](regrouping-waits-for-own-claim.md)
- [A background repack exceeded `--spool-size`](repack-exceeds-spool-size.md)
- [Changes of different settings were accepted one at a time](settings-block-each-other.md)
- [A busy repository starved large pushes to its namespace](sibling-push-starvation.md)
- [One slow clone and one large push blocked a repository's fetches](slow-clone-blocks-repository.md)
- [A slow combiner is sometimes replaced later than its test allows](slow-combiner-exceeds-limit.md)
- [Slow fetches of a large file made a push fail](slow-fetches-fill-spool.md)
- [Sequential pushes starved a slow instance](slow-instance-starved.md)
- [Slow readers of a large listing blocked small pushes](slow-listings-block-small-push.md)
- [A slow merge starved beside instances that load checkpoints](slow-merge-starves-behind-checkpoints.md)
- [Three more ways to starve a slow merge](slow-merge-starves-behind-large-pushes.md)
- [Latency recovers slowly when listings are at their capacity](slow-recovery-from-overload.md)
- [SSH refused pushes that HTTP admitted](ssh-admits-fewer-pushes.md)
- [Stalled SSH negotiations held the working memory](ssh-negotiation-holds-memory.md)
- [Eight large uploads blocked every pack read](uploads-block-reads.md)
- [Blocked merge calls wrote events, and starved a merge into another branch](blocked-merges-starve-other-branch.md)
- [The limit of a modelled burst on MinIO was within its noise](burst-limit-within-noise.md)
- [An instance with a fast clock ignored reservations](clock-skew-disables-reservation.md)
- [A failing collection blocked the webhooks of its repository](failed-collection-blocks-webhooks.md)
- [A few failing webhook messages blocked a backlog](failing-webhooks-block-backlog.md)
- [A key of another type stopped key rotation](jwks-foreign-key-blocks-rotation.md)
- [On MinIO, a push above 4 MiB at the start of a burst waited for its whole window](large-push-waits-for-window-on-minio.md)
- [A stopped committer kept an instance from adopting large manifests](leaked-manifest-budget.md)
- [Merges ignored the reservation of a slow merge that they did not serve](merges-ignore-reservation.md)
- [One path index blocked the repacks of all repositories](path-index-blocks-repacks.md)
- [Random throttling beside event streams delayed requests for minutes](random-throttling-starves-requests.md)
- [Ref listings on a throttled log delay some requests by seconds (partly open)](ref-listings-delay-pushes.md)
- [A reservation rejected a push whose ref never changed (partly open)](reservation-rejects-unchanged-ref.md)
- [A single instance skipped whole sweeps](single-instance-skips-sweep.md)
- [On MinIO, a slow instance never finished a ref listing beside a fast writer](slow-reader-never-reaches-head.md)
- [Pushes committed 20 s apart while listings of uploads timed out](takeovers-delay-pushes.md)
- [One repository's throttled uploads delayed those of all others](throttled-repository-delays-other-uploads.md)
- [The timeout of a webhook included the wait for a connection](webhook-timeout-counts-connection-wait.md)
- [Requests waited for minutes behind another repository's throttling](backlog-holds-repository-that-is-not-throttled.md)
- [A delayed write under `packs/` stays until the repository's next change (open)](delayed-pack-outlives-settling.md)
- [On MinIO, a deletion at the start of a burst waited for 10 to 20 s](deletion-waits-for-window-on-minio.md)
- [An instance took its own claim of a repack for another's](lost-reply-delays-repack-takeover.md)
- [An old lost slot kept a removed tenant's packs for good](old-lost-slot-blocks-tenant-removal.md)
- [A pruning never ended while new packs had unreachable objects](pruning-starves-on-unreachable-pushes.md)
- [One throttled repository stopped the read-ahead of all others](throttled-repository-stops-read-ahead.md)
- [An unreadable log delayed webhooks until collection](unreadable-log-delays-webhooks.md)
- [The timeouts of one tenant starved the webhooks of later repositories](webhook-backoff-starves-later-repository.md)
- [While deletions failed, a short outage failed every push for a minute](condition-check-waits-for-deletion.md)
- [Messages that timed out delayed or starved those of other repositories](webhook-timeouts-delay-other-repositories.md)
- [Event streams that read old history blocked clones](catching-up-streams-block-clones.md)
- [The reservation of a dead merge blocked its branch after a backward step of the store's clock](dead-reservation-outlasts-clock-step.md)
- [Three huge repositories gave other tenants' event streams 503](huge-repositories-refuse-other-streams.md)

## Cost grew with something other than the job

- [The committer woke every 12 ms while all its requests were stalled](committer-polls-during-stall.md)
- [Every fetch of a replaced large file searched for a delta in vain](block-delta-slows-fetch.md)
- [Responses had delta chains that go-git refuses](deep-delta-chain-in-clone.md)
- [Event pages exceeded the memory limit after a mass deletion](event-pages-after-mass-deletion.md)
- [Releasing the pins of deleted forks stalled the pushes to their source](expired-forks-stall-pushes.md)
- [A fetch sent rewritten files uncompressed](fetch-enlarges-stored-entries.md)
- [After a repack, a fetch sent a whole large file for a small change](fetch-resends-large-file.md)
- [A merge from a fork read the whole tree](fork-merge-reads-whole-tree.md)
- [One pointer with an extension made every merge from a fork read the whole tree](fork-merges-search-whole-tree-serially.md)
- [`gc` of a fork read the logs of its siblings one at a time](gc-of-fork-reads-every-sibling.md)
- [`gc` of a renamed source read its forks one at a time](gc-of-renamed-source-reads-forks-serially.md)
- [A keyed API commit read 11 minutes of a busy log](keyed-write-replays-busy-log.md)
- [After a stall, each push read two minutes of slots](late-pushes-each-replay-log.md)
- [One page of the list scanned the names that the token cannot read](list-scans-unauthorized-names.md)
- [A merge with many or large Git LFS objects never finished](merge-with-lfs-objects-never-finishes.md)
- [Moving thousands of tags took quadratic time](moved-tags-take-quadratic-time.md)
- [Each request to an old URL repeated a search per later rename](old-url-repeats-rename-search.md)
- [A redirect through a reused name reads that name's log](old-url-replays-log.md)
- [Prefetched refs were read again if their reply followed the sync](prefetched-refs-are-read-twice.md)
- [A purge collected the source once per fork that the name had held](purge-of-reused-name-is-quadratic.md)
- [After the loss of its checkpoints, a push waited for a read of every slot](push-scans-log-after-checkpoint-loss.md)
- [A name that was forked and deleted many times stalled the sweeps](reforked-name-stalls-sweeps.md)
- [A repack dropped the delta of a large file that one push changed twice](repack-drops-large-delta-of-two-commits.md)
- [Some shallow clones had up to 1.5 times git's bytes](shallow-clone-exceeds-size-bound.md)
- [Each depth-1 clone compressed a large file again](shallow-clones-recompress-large-file.md)
- [A small shallow fetch can have 1.45 times git's bytes (open)](shallow-fetch-misses-delta-base.md)
- [After a large slot, a small push on each instance rewrote the ref table](small-pushes-each-rewrite-ref-table.md)
- [The rejection of a push of two refs read 10 minutes of slots](stale-push-replays-log.md)
- [Matching .gitattributes rules outlived its client, and blocked pushes](attribute-matching-unbounded.md)
- [A fetch from a later segment sent edited files whole](fetch-from-later-segment-sends-whole-files.md)
- [A fetch from a fork of a fresh import resent its history](fetch-resends-inherited-history.md)
- [A page of a search ran far beyond 10 s](grep-page-exceeds-time-limit.md)
- [A long patch header used a core for minutes](patch-header-is-quadratic.md)
- [A shallow fetch resent copied files](shallow-fetch-resends-copies.md)
- [A slow cold reader replayed the whole log](slow-cold-reader-replays-log.md)
- [A tree snapshot enlarged shallow clones of similar files](snapshot-enlarges-shallow-clone.md)
- [A diff with a wildcard took quadratic time](wildcard-diff-quadratic.md)
- [A paused pusher replayed the whole log, and its ref listings waited](paused-pusher-replays-log.md)
- [A paused write other than a push replayed the whole log, and reads waited](paused-writer-replays-log.md)
- [The copy of a keyed merge, and a stalled merge of `HEAD`, replayed the whole log](merge-answer-replays-whole-log.md)

## An answer differed from that of git

- [A push that only deleted an absent ref created a repository](absent-ref-deletion-creates-repository.md)
- [An API commit made git log fail](api-commit-breaks-git-log.md)
- [An archive had a symbolic link without a target](archive-has-empty-link.md)
- [One symbolic link made an archive fail](archive-refuses-long-link.md)
- [A branch named tags/v1 replaced the tag v1 in reads](branch-shadows-tag.md)
- [A bundle's default branch was chosen by alphabet](bundle-default-branch.md)
- [Comparisons used another merge base than git](changes-use-other-merge-base.md)
- [A stacked branch with a rename conflicted](clean-merge-now-conflicts.md)
- [A fetch with `--filter=tree:N` sent more than 1.2 times git's bytes](delta-base-below-tree-filter.md)
- [The feed marked a fast-forward of a tag as forced](feed-marks-fast-forward-forced.md)
- [A push passed with a `.gitmodules` that `git fsck` refuses](gitmodules-check-bypass.md)
- [An import deleted a ref that git could not read](import-deletes-unreadable-ref.md)
- [An imported invalid .gitmodules blocked later writes](import-malformed-blocks-writes.md)
- [An import read the repository around its source](import-reads-enclosing-repository.md)
- [An import was refused after the upstream renamed its default branch](import-refuses-dangling-head.md)
- [An import with git 2.30 refused a dangling symbolic ref](import-refuses-dangling-remote-head.md)
- [A ref directly under refs/ stopped an import](import-refuses-one-level-ref.md)
- [An imported invalid .gitmodules could be copied](invalid-gitmodules-is-added-again.md)
- [Thousands of separate edits of one file were a conflict](many-edits-conflict.md)
- [A merge succeeded where git reports rename/delete conflicts](merge-accepts-rename-delete-conflict.md)
- [A merge conflicted on a file that both sides deleted](merge-conflicts-on-common-deletion.md)
- [Two kinds of merge gave another result than git](merge-differs-from-git.md)
- [A merge paired files that moved to the root unlike git](merge-mispairs-moves-to-root.md)
- [A merged tree depended on the IDs of the merge bases](merge-tree-depends-on-base-ids.md)
- [A submodule with an ID of all zeros broke the API](null-submodule-breaks-api.md)
- [The history of a path in a range differed from `git log`](range-history-differs-from-git.md)
- [`--shallow-exclude` selected commits that the ref reaches](shallow-exclude-selects-excluded.md)
- [A stacked merge conflicted beside the deletion of a common base name](stacked-merge-conflicts-on-common-base-name.md)
- [A stacked branch that replaced a file conflicted](stacked-squash-still-conflicts.md)
- [A push was refused for a malformed tree that the repository stored](stored-malformed-tree-refuses-push.md)
- [A deepening after `--shallow-since` or `--shallow-exclude` fails in the client (open)](unshallow-of-unsent-commit.md)
- [An API commit stored a UTF-16 file unconverted](api-commit-ignores-working-tree-encoding.md)
- [An archive had no directories and no commit ID](archive-omits-directories.md)
- [A rebase of stacked sources applied a commit twice](batched-rebase-repeats-applied-commit.md)
- [Blame followed another parent than git when modes differed](blame-follows-parent-by-mode.md)
- [Blame ignored .mailmap](blame-ignores-mailmap.md)
- [Blame stopped at an earlier version with a NUL byte](blame-stops-at-binary-version.md)
- [An import from a bundle stored the objects of the stash](bundle-import-stores-stash.md)
- [An import of a mirror failed with safe.bareRepository=explicit](import-refuses-explicit-bare-repository.md)
- [An import refused the fast-forward of a tag](import-refuses-fast-forward-of-tag.md)
- [A squash or rebase garbled a commit in another encoding](merge-ignores-commit-encoding.md)
- [A commit from a patch created a file at another path than git](patch-creates-file-at-wrong-path.md)
- [A commit from a patch omitted edits, and got 201](patch-drops-unparsed-hunks.md)
- [A patch of a long file got 409](patch-of-long-file-is-stale.md)
- [A patch that git applies got 409 or 400](patch-refused-where-git-applies.md)
- [A revalidated raw file kept its old mode](raw-revalidation-keeps-old-mode.md)
- [A rebase lost the changes of a merge commit, and landed unchecked content](rebase-drops-change-of-merge-commit.md)
- [A rebase restored a change that had been squashed and reverted](rebase-reapplies-squashed-commit.md)
- [A merge with two merge bases conflicted where git merges](rename-onto-common-addition-in-merge-base.md)
- [A required check refused the annotated tag of a checked commit](required-check-refuses-annotated-tag.md)
- [`--shallow-exclude` refused the tag of a tree](shallow-exclude-refuses-tree-tag.md)
- [The chaos run failed if its own control listing met a faulty instance](chaos-run-blames-fetch-for-failed-listing.md)
- [An import did not report a missing Git LFS object (partly open)](import-omits-missing-lfs-object.md)
- [A fetch corrupted the shallow clones of go-git and dulwich (partly open)](library-corrupts-shallow-clone.md)
- [A series of patches kept a file that it had deleted](patch-series-keeps-deleted-file.md)
- [A rebase corrupted text that is invalid in its declared encoding](rebase-corrupts-undecodable-message.md)
- [A rebase of an old branch compared the trees of 10,000 commits](rebase-of-old-branch-diffs-every-commit.md)
- [A `.mailmap` of 3 MB made every blame fail at the smallest memory limit](usual-mailmap-refuses-blame.md)

## The behavior of git-lfs was guessed

- [A first push omitted its Git LFS objects again](first-push-omits-lfs-objects-again.md)
- [A first push succeeded without its Git LFS objects](first-push-omits-lfs-objects.md)
- [The documented import steps omitted Git LFS objects](import-steps-omit-lfs-objects.md)
- [The check for missing Git LFS objects rejected complete pushes](lfs-check-rejects-complete-push.md)
- [A long history of .gitattributes made a complete push fail](lfs-check-rejects-long-attributes-history.md)
- [A pointer without an object reached a branch through a review ref](lfs-check-skips-stored-pointer.md)
- [A push succeeded without its damaged Git LFS object](lfs-corrupt-upload-succeeds.md)
- [Git LFS transfers had two Authorization headers](lfs-duplicate-authorization.md)
- [Another clone's push made a push with `lfs.url` fail](lfs-marker-rejects-external-objects.md)
- [A push omitted its Git LFS objects after a refused push of another ref](lfs-objects-omitted-after-refused-push.md)
- [A Git LFS push failed if its token expired during an upload](lfs-push-fails-after-token-renewal.md)
- [git-lfs asked for a credential that the batch response held](lfs-push-fails-for-other-host.md)
- [A merge from a fork omitted Git LFS objects](merge-omits-lfs-object.md)
- [A merge did not copy the object of an untouched pointer with an extension](merge-omits-object-of-extension-pointer.md)
- [A restore to an earlier slot dropped Git LFS objects](restore-to-slot-drops-lfs-uploads.md)
- [A push over SSH failed when its Git LFS token expired](ssh-lfs-token-expires-before-verify.md)
- [An API commit could add a Git LFS pointer without its object](api-commit-omits-lfs-object.md)
- [An import in batches misreported missing Git LFS objects](import-batches-misreport-lfs-objects.md)
- [The check of Git LFS pointers accepted two kinds that no checkout resolves](lfs-check-accepts-unusable-pointers.md)
- [A stored pointer without its object came under `filter=lfs`](lfs-attributes-filter-stored-pointer.md)
- [The manual's steps to remove a Git LFS object destroyed the other ones](lfs-removal-steps-destroy-other-files.md)

## A proxy or connection ended or repeated a request

- [A balancer ended silent responses](balancer-times-out-silent-responses.md)
- [An API write yields to a merge for longer than HAProxy's timeout](commit-yields-past-proxy-timeout.md)
- [A stopping instance dropped the first request of an accepted connection](drain-drops-accepted-connection.md)
- [A stopping instance cut off the end of an HTTP/2 response, and exited with 0](drain-truncates-http2-response.md)
- [An event stream was silent while its instance waited for the store](event-stream-is-silent-in-stall.md)
- [GOAWAY truncated a large push advertisement on a slow link](goaway-truncates-push-advertisement.md)
- [HAProxy cut off a large advertisement of a draining instance](haproxy-aborts-draining-instance.md)
- [HAProxy forwarded /debug/pprof/](haproxy-exposes-profiles.md)
- [HAProxy answered 502 to every advertisement above 288 KiB](haproxy-large-advertisement.md)
- [HAProxy sends a request that ends its instance to 11 instances (open)](haproxy-repeats-fatal-request.md)
- [HAProxy repeats a push while the store is slow (partly fixed)](haproxy-repeats-push-on-slow-store.md)
- [HAProxy retried pushes on the paused one of two instances](haproxy-retries-on-paused-instance.md)
- [Clients starved HAProxy's internal connections](haproxy-shared-maxconn.md)
- [HAProxy answered 408 to a small push on a slow link](haproxy-slow-push.md)
- [A test of pushes over HTTP/2 hung at random](http2-push-test-hangs.md)
- [`--idle-timeout` never ended a stalled HTTP/2 client](http2-stalled-client.md)
- [An idle SSH session closed its whole connection](idle-ssh-session-closes-connection.md)
- [`--idle-timeout` ended a download that made progress](idle-timeout-ends-steady-download.md)
- [HAProxy answered 503 for a large advertisement when two instances crashed](large-advertisement-fails-after-crashes.md)
- [nginx answered 400 to a long token](nginx-refuses-long-token.md)
- [The redirect of an old URL crashed libgit2](rename-redirect-libgit2.md)
- [A shared SSH connection never drained](shared-ssh-connection-never-drains.md)
- [The SSH idle timeout ended a push during its Git LFS upload](ssh-idle-timeout-ends-lfs-push.md)
- [A rolling restart failed pushes behind an HTTP/2 balancer](drain-fails-multiplexed-pushes.md)
- [GOAWAY on a balancer's connection failed other clients' pushes](goaway-fails-other-clients.md)
- [HAProxy did not retry a small push from libgit2](haproxy-does-not-retry-chunked-push.md)
- [HAProxy answered 502 to a push on a slow store](haproxy-exhausts-retries-on-slow-store.md)
- [Behind HAProxy, a fetch waits 90 s for a paused instance (open)](haproxy-fetch-waits-for-paused-instance.md)
- [A full overflow queue of HAProxy delayed the burst of another repository](haproxy-overflow-blocks-burst.md)
- [Behind HAProxy, one repository's waiting clients blocked all others](haproxy-queue-blocks-other-repositories.md)
- [A dead HTTP/2 connection stopped key rotation](jwks-reuses-dead-connection.md)
- [Five throttled repositories blocked all others behind HAProxy](haproxy-connections-held-by-few-repositories.md)
- [Retries took further dead connections to the store](store-retries-take-dead-connections.md)
- [A reload with `-sf` crashes HAProxy 2.6.12 (open)](haproxy-crashes-on-reload-with-sf.md)
- [HAProxy did not retry a revocation](haproxy-does-not-retry-revocation.md)
- [HAProxy refused pushes in a rolling restart of two instances](haproxy-refuses-pushes-in-rolling-restart.md)
- [After a reload of HAProxy, older requests waited 90 s for a paused instance (partly open)](haproxy-reload-stops-checks.md)
- [HAProxy's watchdog checked only 100 paused instances at a time](haproxy-watchdog-limit.md)
- [Each retry of a webhook took another dead connection](webhook-retries-take-dead-connections.md)
- [nginx sent a deletion again, which deleted the next repository of the name](nginx-resends-deletion.md)

## A credential was checked too rarely, or exposed

- [Concurrent revocations of expired tokens never finished](concurrent-revocations-never-finish.md)
- [A temporary revocation ended a permanent one](later-revocation-reinstates-tokens.md)
- [A trace of git-lfs printed the token](lfs-trace-prints-token.md)
- [The log held values of the query](log-contains-query-values.md)
- [The log held the store's secret key](log-contains-store-secret.md)
- [The loss of an old revision disabled every revocation](lost-revision-disables-revocations.md)
- [A delayed merge applied after its token was revoked](merge-applies-after-revocation.md)
- [`no-touch-required` made the whole key file invalid](no-touch-required-refuses-all-keys.md)
- [Concurrent pushes exceeded `--max-refs` if two patterns shared a prefix](overlapping-patterns-exceed-max-refs.md)
- [`--replace` did not end the entry of a lost revocation list](replace-ignored-after-list-rewrite.md)
- [A retried upload was committed after its token was revoked](retried-upload-follows-revocation.md)
- [Revocation failed at 10,000 entries](revocation-list-is-full.md)
- [A revocation missed a token from a fast clock (partly open)](revocation-misses-token-of-fast-clock.md)
- [Another call merged the stored request of a revoked subject](revoked-merge-request-is-merged.md)
- [A revoked push was uploaded again](revoked-push-is-uploaded-again.md)
- [An instance ignored a revocation list that reused a number](rewritten-revocation-is-ignored.md)
- [A short revocation ended a permanent one that the store had lost](short-revocation-ends-lost-permanent-one.md)
- [Behind a proxy, a Git LFS token ignored its certificate's `source-address`](source-address-ignored-behind-haproxy.md)
- [The token for Git LFS allowed more than its SSH certificate](ssh-lfs-token-source-address.md)
- [An SSH session outlived its key](ssh-session-outlives-key.md)
- [A comma in a ref pattern granted another ref](comma-in-pattern-widens-token.md)
- [A token changed a denied path by changing the default branch](denied-path-changes-with-default-branch.md)
- [`--deny-path` depended on one chosen merge base](denied-path-depends-on-one-merge-base.md)
- [`--deny-path` missed links and parts of the syntax of `.gitignore`](denied-path-patterns-differ-from-gitignore.md)
- [The repository pattern `/*` covered every tenant](empty-namespace-pattern-matches-all.md)
- [A revocation on an instance with a fast clock covered later tokens](fast-instance-revokes-later-tokens.md)
- [A merge created a file above `--max-blob-size`](merge-exceeds-max-blob-size.md)
- [An oversized Git LFS upload did not count toward the write rate](oversized-lfs-upload-is-not-counted.md)
- [A revocation left uploads and SSH sessions open](revocation-leaves-sessions-open.md)
- [Git LFS over SSH failed for a key with 300 namespaces](ssh-lfs-token-exceeds-its-limit.md)
- [A Git LFS token from SSH was not revoked with its key](ssh-lfs-token-has-other-revocations.md)
- [Traffic over SSH was not logged](ssh-traffic-is-not-logged.md)
- [`token create` took the server's limits from the config file](token-takes-server-limits-from-config.md)
- [100 unprotected branches hid a protected one from `--deny-path`](unprotected-branches-hide-trusted-branch.md)
- [A token under another scheme was anonymous](token-under-other-scheme-is-anonymous.md)
- [A token with denied paths made someone else's branch the default](denied-paths-token-chooses-default-branch.md)
- [A step of the store's clock dropped revocations and their keys](fast-store-clock-drops-revocations.md)
- [Several instances admit a burst of twice the write rate (open)](shared-write-rate-admits-double-burst.md)
- [A backward step of the store's clock refused writes below the rate](write-rate-refuses-after-clock-step.md)

## Releases or formats disagreed

- [A keyed merge got another answer from release 0.2.0](keyed-merge-copy-differs-on-last-release.md)
- [A Git LFS push to a former name failed during an upgrade](lfs-push-to-old-url-fails-in-upgrade.md)
- [A Git LFS transfer failed beside the previous build](lfs-transfer-fails-beside-previous-build.md)
- [Two kinds of maintenance record had no checksum, and one could fail every collection](maintenance-records-lack-a-frame.md)
- [After a restore, one sweep of 0.2.0 destroyed another fork](old-release-unpins-other-fork.md)
- [A Git LFS token from the SSH server of 0.2.0 failed](old-ssh-lfs-token-is-not-repeated.md)
- [0.2.0 refused the new token for Git LFS](ssh-lfs-token-fails-on-last-release.md)
- [A rolling upgrade from 0.1.0 fails pushes](upgrade-from-format-1-fails-pushes.md)
- [The upgrade truncated the event feed of a restored repository](upgrade-truncates-event-feed.md)
- [`verify` of release 0.4.0 reported new verdicts as damage](release-reports-new-verdicts-as-damage.md)
- [`verify` reported a push that release 0.4.0 had accepted as damage, and `repair` could not rebuild its slot](verify-reports-quota-that-release-accepted.md)

## Input was parsed or limited wrongly

- [The API accepted the push option of imports](api-accepts-import-option.md)
- [Three small faults of the API](api-leads.md)
- [Commands ignored `--no-manifest-in-key`](commands-put-manifest-in-key.md)
- [Keys for `token create` changed other commands](config-keys-leak-between-commands.md)
- [`gc --dry-run` and `log` wrote a checkpoint](dry-run-writes-checkpoint.md)
- [The largest `--max-object-count` refused every push](huge-object-count-overflows.md)
- [An import refused more than 500,000 refs](import-refuses-many-refs.md)
- [A very long retention made pruning always due](long-retention-overflows.md)
- [A token whose subject had an address could not merge](merge-refuses-subject-with-email.md)
- [The variables of negated flags were ignored](negated-flag-variable-is-ignored.md)
- [The API confused two refs](ref-names-in-the-api.md)
- [A repeated JSON field was silently ignored](repeated-json-key-drops-updates.md)
- [`token revoke` ignored all but the last `--subject`](repeated-subject-is-not-revoked.md)
- [A long ref name was reported as past its retention period](restore-ref-uses-default-limit.md)
- [`--retention 3M` meant three minutes](retention-months-read-as-minutes.md)
- [A token with a far expiry could not be revoked](revoke-far-expiry.md)
- [A subject that is not UTF-8 could not be revoked](revoke-subject-not-utf8.md)
- [`--slot 010` restored slot 8](zero-padded-slot-is-octal.md)

## An error, timeout or signal was handled wrongly

- [Background work kept the process past the drain timeout](background-work-outlasts-drain-timeout.md)
- [The warning about an unwritable cache was not JSON](cache-warning-is-not-json.md)
- [Clone URLs were signed with expired credentials](clone-url-has-expired-credentials.md)
- [A closed log pipe ended an instance](closed-log-pipe-aborts-drain.md)
- [One unanswered request to STS blocked an instance for a minute](credential-renewal-has-no-timeout.md)
- [A failed renewal of AWS credentials was not retried](credential-renewal-not-retried.md)
- [A download that failed early got no response](download-closes-without-response.md)
- [One hung run of a `credential_process` disabled the instance](hung-credential-process-is-never-replaced.md)
- [An interrupted import exited with 1, not 130](interrupted-import-exits-with-1.md)
- [A failed `key generate` could not be repeated](key-generate-leaves-empty-file.md)
- [A killed import left a copy of its bundle on disk](killed-import-leaves-directory.md)
- [One damaged log failed a page of the list](list-fails-for-one-damaged-log.md)
- [A timer read the observed slot while `Submit` changed it](observed-slot-data-race.md)
- [A test of a paused push failed at random](paused-push-test-fails-at-random.md)
- [A panic in a prefetch would have ended the instance](prefetch-panic-ends-instance.md)
- [Pushes failed after the spool directory was removed](removed-spool-directory-fails-pushes.md)
- [A repack never ended after a change to a file of 8 to 16 MiB](repack-loops-on-large-file.md)
- [A slow `credential_process` failed requests](slow-credential-process-fails-requests.md)
- [A stalled cache disk stopped every pack read](stalled-cache-disk.md)
- [`verify` and `repair` panicked after an overwritten slot](verify-and-repair-panic.md)
- [A panic in a worker ended the instance](worker-panic-ends-instance.md)
- [A connection reset in an upload counted as a server error](client-reset-counts-as-server-error.md)
- [`packlog log --json` lacked the `id` of each event](log-json-lacks-event-id.md)
- [A skewed clock hid the first events of a subscription](webhook-subscription-ignores-clock-skew.md)
- [An API commit ignored a byte order mark](api-commit-ignores-byte-order-mark.md)
- [Ceph denied every deletion under the shipped policy](ceph-denies-deletes-under-shipped-policy.md)
- [Two profiles named lost writes as a defect, but skipped four checks for them](checks-for-lost-writes-had-exceptions.md)
- [Collection ran in a copy that had its original's bucket name](copy-under-same-name-is-collected.md)
- [A Git LFS upload that waited for the store reached the next repository](cut-off-upload-reaches-next-repository.md)
- [`git apply` refused the diff of a renamed link](diff-of-renamed-link-does-not-apply.md)
- [`doctor` passed without the permission to abort multipart uploads](doctor-ignores-missing-abort-permission.md)
- [On MinIO, a read error lost a push although no request was delayed](inflated-round-trip-loses-push.md)
- [An instance that could read but not write passed its health check](instance-that-cannot-write-passes-health-check.md)
- [Leads on access, contents and events](leads-access-and-contents.md)
- [Leads on hangs, capacity and unstable tests](leads-hangs.md)
- [Leads on `repair`, purges and collection that needed no change](leads-maintenance-commands.md)
- [A merge compared its source with another ref than it had resolved](merge-compares-other-ref-than-it-resolved.md)
- [A writer that had loaded a checkpoint rejected a merge whose source was only fast-forwarded](merge-rejected-after-checkpoint.md)
- [Webhooks and the feed reported a slot that was then overwritten](overwritten-slot-reaches-consumers.md)
- [One snapshot from a host with a wrong clock made `prune` remove the others](prune-trusts-host-clock.md)
- [A push failed with an internal error while a pruning was under way](push-fails-on-condemned-object-of-later-state.md)
- [A push was rejected as stale although a repair had applied it](push-rejected-after-repair-applied-it.md)
- [A rule could require checks that exclude each other](rule-requires-exclusive-checks.md)
- [`serve` waited forever with wrong temporary credentials](serve-waits-with-wrong-temporary-credentials.md)
- [A merge call answered from a slot before its read-back](shared-merge-answers-before-read-back.md)
- [A snapshot during `recover` hid the rest of its changes from later snapshots](snapshot-during-recover-hides-its-changes.md)
- [A push to a new branch was rejected as stale across a repair](stale-rejection-for-lost-history.md)
- [A store that stopped enforcing put-if-absent lost pushes for 10 minutes (partly open)](store-stops-enforcing-conditions.md)
- [A write rate failed a push of many Git LFS files](write-rate-fails-lfs-push.md)
- [A write got 400 because its repository had been replaced](write-to-replaced-repository-is-invalid.md)
- [After a repair, a warm instance kept the former sequences of packs](checkpoint-keeps-pack-sequences-from-before-repair.md)
- [A checkpoint skipped a lost slot that had come from the tail](checkpoint-skips-lost-slot-of-tail.md)
- [A corrected clock jumped by a second, and a stalled push was refused](corrected-clock-refuses-stalled-push.md)
- [A merge that a waiting push finished had an event without an actor](takeover-event-lacks-actor.md)
- [`verify` exited with 1 for a pack that is corrupt on MinIO](verify-fails-on-corrupt-pack.md)
- [Two kinds of withdrawal fenced no merge](withdrawal-skips-fence.md)
- [Clones were larger than git's after many API commits](api-commits-enlarge-clone.md)
- [Compaction falls behind a sustained load (open for latency)](compaction-falls-behind.md)
- [A warm instance answered 500 for an overwritten last slot that a checkpoint covers](covered-last-slot-fails-warm-instance.md)
- [A late push of a new commit was refused after a split, or the fence of an unfinished fork](fence-of-fork-refuses-new-commit.md)
- [A withdrawn source landed after a canceled rename of the target](frozen-target-drops-fence.md)
- [An interrupted `verify --prefix` exited with 1](interrupted-verify-exits-with-1.md)
- [Leads on contents, merges and webhooks](leads-contents-and-webhooks.md)
- [Merge calls to one branch timed out on a saturated store](merge-calls-time-out-on-saturated-store.md)
- [A running merge took a later repository of its fork's name for the fork](merge-confuses-fork-with-later-repository.md)
- [A merge got 409 although its source was unchanged](merge-is-stale-for-unchanged-source.md)
- [A long overload lost goodput once its instances took their limits for futile](overload-looks-futile-after-baseline.md)
- [A push that had waited for the write rate was refused as late](rate-wait-refuses-push-as-late.md)
- [Two steps of a secret's removal succeeded for mistyped input](secret-removal-ignores-mistyped-input.md)
- [An instance that had not seen the first ref rule refused the tag of a checked commit](stale-instance-refuses-checked-tag.md)
- [A thin pack had a delta against a blob that the client's filter had omitted](thin-pack-uses-filtered-base.md)
- [The write rate counted per instance](write-rate-counts-per-instance.md)
- [An empty value of a list flag was dropped](empty-list-flag-is-dropped.md)
- [A merge of `HEAD` landed another branch after a push had deleted the default branch](merge-of-head-lands-other-branch.md)
- [A filtered event feed omitted the reset of a repair](filtered-feed-omits-reset.md)
- [A store's clock that was behind the subscription skipped webhooks (partly open)](slow-store-clock-skips-webhooks.md)
- [The manual advised reading the stored bytes only after a webhook](usage-changes-without-event.md)
- [One snapshot under a fast store's clock made `prune` remove the others (partly open)](fast-store-clock-prunes-snapshots.md)
- [The second pass of `namespace purge` mistook new names](second-pass-of-namespace-purge-mistakes-new-names.md)
- [The correction of a slow store's clock ended a revocation with a TTL (open)](slow-store-clock-shortens-revocation.md)
- [A purge missed a fork of a repository that was renamed twice and collected](purge-loses-track-after-two-renames.md)

## Leads that were examined

- [Leads on pins after a restore](leads-blocked-rename.md)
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
