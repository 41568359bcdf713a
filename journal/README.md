# Journal

One entry per design decision: the problem, the options with their numbers, and the wrong guesses. Figures date from their entry;
[docs/performance.md](../docs/performance.md) has the current ones. *R* is one store round trip, about 55 ms. The *main job* is
`packlog-bench burst-clones`: 300 pushes to one repository among 2,000 clones, on 200 cold instances.

[bugs/](bugs/README.md) lists the entries on bugs by cause, and [cost-of-fixes](cost-of-fixes.md) what their fixes cost.

## Committing

| Entry | Decision | Gain |
|---|---|---|
| [commit-strategies](commit-strategies.md) | One instance commits every instance's pushes | p99 12-20 times lower than with group commit |
| [commit-redesign](commit-redesign.md) | A commit policy with no I/O | p99 from upload to verdict: 6.0 to 4.0 R |
| [commit-collapse](commit-collapse.md) | Why the first policy collapsed under overload | Explains a fall from 1,000 to 27 pushes/s |
| [burst-onset](burst-onset.md) | Only a winner writes the tail; cold syncs start their second round early | Main job p99: 417 to 370 ms, over a floor of 345 |
| [verdict-confirmation](verdict-confirmation.md) | The slots before a verdict are read while the push waits | p99 from the upload: 4.6 to 4.2 R |
| [slow-store-feedback](slow-store-feedback.md) | Stop hedging while every request is slow | Modelled p99 at half the required capacity: 124 to 49 R |
| [minio-bursts](minio-bursts.md) | Followers probe less often where reads starve a write, and only the combiner lists | Main job p99 on MinIO: 1.4-9.4 s to 0.7-1.0 s |
| [takeover-timing](takeover-timing.md) | Replace a slow or failed combiner sooner | Worst p99 under faults: 2.7 to 1.4 s |
| [high-rates](high-rates.md) | Bound the probes of a paced log, also under throttling | p99 at 2,500 pushes/s: 1.7-4.9 s to about 1 s |
| [commit-policy](commit-policy.md) | The tuning of the first policy, since replaced | Worst p99 of a ramp-up: 14.5 to 10.6 R |
| [takeover](takeover.md) | Choose a combiner from short listings; since replaced | Burst p99 on MinIO: 3.5 s to 0.55 s |
| [manifest-in-key](manifest-in-key.md) | An upload's key repeats its manifest | p99 from upload to verdict: 5.3 to 4.1 R |
| [sustained](sustained.md) | Fewer reads per push under sustained load | p99 of 0.9-1.3 s with 1,000 agents |
| [store-overload](store-overload.md) | Budget throttled attempts per instance, and delay new requests before commits | Reads per push at three times the quota: 143 to 46 |
| [prefix-throttling](prefix-throttling.md) | Delay all reads of a throttled prefix evenly; replaced by store-overload | p99: 3.0 to 1.2 s |
| [baseline-listing](baseline-listing.md) | An early listing replaces the hashing of a burst's first uploads | Push p99: 413-463 to 364-368 ms |
| [exclusive-periods](exclusive-periods.md) | Only the first slot of a combiner is read back | Push p99 with the profile `ceph`: 1,190 to 544-582 ms |
| [reads-at-the-quota](reads-at-the-quota.md) | Omit speculative reads while the store throttles; keep the whole tail | p99 at 1.1 times the quota: 7 to 0.5 s |
| [large-bursts](large-bursts.md) | Fewer syncs at the onset of a burst, which had exceeded the log's quota | p99 of ten times the burst: 623-754 to 481-555 ms |
| [syncs-per-slot](syncs-per-slot.md) | At most two syncs per paced slot | Reads at 7,500 pushes a second: 8,840 to 3,500 |
| [record-encoding](record-encoding.md) | A fixed layout for accepted pushes | Slot reads per push: 130 to 64 KB |

## State and its freshness

| Entry | Decision | Gain |
|---|---|---|
| [state-machine](state-machine.md) | A pure state machine over persistent chunks of refs | A slot copies 3 KB and its chunks, not 4.5 MB |
| [preconditions](preconditions.md) | Every operation names the slot that it observed | Ends five faults of late requests, for 0-3 bytes |
| [idempotency-keys](idempotency-keys.md) | The state keeps the last 16 keys of each ref | Safe retries, for at most 64 bytes per ref |
| [checkpoints](checkpoints.md) | Checkpoints, with a copy under a fixed key | A cold sync of 1,007 slots takes 2 R |
| [log-tail](log-tail.md) | A copy of the newest slots under a fixed key | Advertisement p90: 2.6 to 1.45 R; p99 at 10 pushes a second: 684 to 499 ms |
| [log-packages](log-packages.md) | Reading, writing and the checks for store defects as packages | The largest type has 24 methods, from 117 |
| [catch-up-requests](catch-up-requests.md) | One probe as the look-ahead of an upload, and a longer idle timeout for an established combiner; other cuts cost latency or listings | At 10 pushes a second: 1.8 fewer GETs per push; p99 0.7 R lower |
| [many-refs](many-refs.md) | Ref tables read by block; narrowed advertisements | Clone with 101,000 wants: 262 to 130 ms |
| [ref-deletions](ref-deletions.md) | A slot records the refs that it reads, a delta holds its deletions, and readers leave a table early | Push p99 beside 100 deletions a second: 3.4-4.4 s to 0.34 s |
| [ref-advertisement](ref-advertisement.md) | Encode and compress refs per chunk | 50,000 refs: 29.9 to 0.53 ms |
| [cheap-forks](cheap-forks.md) | Ref patterns, one ref file, the source's tree cache, cohorts of retained packs, narrowed pins | With 3,000 forks, a checkpoint of 57 KB instead of 1.8 MB |
| [rename-and-fork](rename-and-fork.md) | A fork pins its source's packs | At most 7 R, and no pack is read |

## Validating a push

| Entry | Decision | Gain |
|---|---|---|
| [pack-indexing](pack-indexing.md) | Our own inflate; validate only changed tree entries | Indexing git.git: 6.2 s, against git's 9.7 s |
| [push-validation](push-validation.md) | Validate on cached state while the sync runs | On a state 10 s old: 4 to 3 round trips |
| [tip-hint](tip-hint.md) | A copy of the tip's blocks under a fixed key | Cold validation p99: 2.7 to 1.45 R |
| [snapshot](snapshot.md) | Layered copies of the default branch's tree | Burst p99 while the default branch moves: 536 to 418 ms |
| [former-heads](former-heads.md) | `.have` lines for the last values of the default branch, a sample of older ones, and those of the token's time | A push after a long task sends little but its new objects |
| [resent-objects](resent-objects.md) | A large push omits the objects of which it has read an intact copy | 150 agents store their dependencies once |
| [git-limits](git-limits.md) | Refuse what git's clone refuses | One branch can no longer break every clone |
| [remotes](remotes.md) | Fetch and push by URL with protocol v0, and let a transfer outlast its connection | git.git: 19 s, against 32 s for `git clone`; a first push 38 s, against 28 s |
| [admission-hook](admission-hook.md) | Ask a service in `ingest`, and stage the content encrypted with its token | One more PUT and DELETE per write; none without the flag |
| [import](import.md) | Import as one push, and leave the repack to a sweep | django: 33-40 s, against 60 s for a local `git push` |

## Fetching

| Entry | Decision | Gain |
|---|---|---|
| [cold-reads](cold-reads.md) | The log holds each pack's offsets; rows are in pack order | No footer read; the tip takes one round trip |
| [recent-history](recent-history.md) | The first read also covers the commits near the tip | Cold fetch of 3 commits: 8-11 to 2-3 sequential reads |
| [reachability](reachability.md) | A change list per commit, and about ten bitmaps | Selects 100,000 objects in 2.8 ms |
| [merge-histories](merge-histories.md) | A walk that is linear in the merges | git.git, 100 merges behind: over 10 s to 11 ms of CPU, with forward deltas |
| [long-histories](long-histories.md) | Merged packs get a commit graph, and are ordered by branch | A branch is one range of a pack |
| [pack-streaming](pack-streaming.md) | Copy stored entries, in one fixed order | No delta cycle, without a search |
| [fetch-deltas](fetch-deltas.md) | Try deltas against the client's version of a path | git.git at depth 50: 5.2 to 1.2 times git's bytes |
| [client-objects](client-objects.md) | Compare only the changed paths; use only near bitmaps | A one-commit fetch no longer grows with the history or the tree |
| [upload-index](upload-index.md) | Read recent objects from their uploads, through an index of the slots | A fetch of a push beside 5,000 merged packs: over 200 ms to about 3 ms |
| [reads-per-instance](reads-per-instance.md) | Search from the horizon of the upload index; send large blobs from their cached copies; rebuild large layers less often | A push beyond the index: 123 to 68 KB |
| [cohorts](cohorts.md) | Old packs leave the served state; the slot that seals them lists them | A checkpoint after 14 days at the target: 21-61 MB to 0.6, besides segments |
| [routing-index](routing-index.md) | Stored runs map old IDs to their packs, and old packs get locations on demand | An old branch beside 770 packs: 774 reads to 5; at full size, 27-34 |
| [backpressure](backpressure.md) | Each instance admits pushes at a falling rate while merges are behind | No push is refused, or waits for over 30 s |
| [path-index](path-index.md) | An inverted index of changed paths in each compacted pack | One file of golang/go, cold: 19 to 1.4 s |
| [checkouts](checkouts.md) | Cache the closure of each subtree | A blobless checkout of 500,000 files: 845 to 40 ms of CPU |
| [fetch-encoding](fetch-encoding.md) | Cheaper encoding of objects whose base is not sent | Repeated depth-50 clone of curl: 10.2 to 6.1 ms of CPU |
| [forward-deltas](forward-deltas.md) | Store old-to-new deltas at repack time | django, 1,000 commits behind: 492 to 33 ms of CPU |
| [clone-results](clone-results.md) | Identical clones share a plan | A repeated clone only copies bytes |
| [batch-publication](batch-publication.md) | Clones wait for a burst's merged pack | GETs of uploads: 6,876 to 3,373, for 4 R more per full clone at p99 |
| [clone-isolation](clone-isolation.md) | Large clones get a bounded share of the cache | Push p99 on django: 2-5 s to 447 ms, with other changes |
| [large-clone-pacing](large-clone-pacing.md) | Large clones yield links and cores during pushes | Push p99 in a model of the links: 805-1,028 to 611-817 ms |
| [read-cpu](read-cpu.md) | Cheaper pages, archives and delta hints | Median API read: 1.03 to 0.62 times git's CPU |
| [packfile-uris](packfile-uris.md) | The store serves large clones by signed URL | Instance CPU for 24 clones of django: 27.7 to 6.9 s |

## API, access and transports

| Entry | Decision | Gain |
|---|---|---|
| [queue-and-checks](queue-and-checks.md) | A merge queue in the log, whose steps the writer of a slot runs | From no queue to over 20 landings a second, with a CI of 2 s |
| [merge-keys](merge-keys.md) | The log holds the keys of merge calls | A keyed merge on MinIO: 18 to 11 round trips |
| [revert](revert.md) | A revert is one more merge method | 300 random reverts equal git's |
| [merge-queue](merge-queue.md) | Merge requests meet in the bucket, and land in one push | 300 calls in 2.3 s; racing took 90 s for 100 branches |
| [merge-builders](merge-builders.md) | Leases elect one builder per batch, and a batch records the commits that it adds | A merge 80 merges after its fork: 345 reads to 36 |
| [three-way-merge](three-way-merge.md) | Merge with git's diff and tie-breaks | 9,770 real merges: no wrong tree, 8 more conflicts |
| [api-paging](api-paging.md) | A cursor restarts from a commit or a path | All pages of history cost 0.07-0.87 times git's CPU |
| [malformed-trees](malformed-trees.md) | Normalize trees on reading | Right answers for unsorted and duplicate entries |
| [access-tokens](access-tokens.md) | JWTs signed with Ed25519 | Instances hold no signing key |
| [token-limits](token-limits.md) | A claim of the token, checked during validation | No stored state; the rate and the ref count are approximate |
| [trusted-branches](trusted-branches.md) | A push with denied paths names the commit that it trusted | It holds against a rollback, with one upload beside amendments of `main` |
| [token-revocation](token-revocation.md) | Numbered revisions of one list | Effective in 10 s, for one GET per check |
| [lfs](lfs.md) | Register each Git LFS object in the log | A batch of 100 needs one sync; forks copy nothing |
| [response-timing](response-timing.md) | Send the header after the body, and before storing | No silent resend of an applied push |
| [balancer-retries](balancer-retries.md) | A failed health check aborts and retries requests | Slowest push under faults: 32 s to 2.2 s |
| [affinity](affinity.md) | HAProxy hashes by repository, with one key per 32 active requests | Main job: 4.9 to 0.14 GB read |

## Maintenance

| Entry | Decision | Gain |
|---|---|---|
| [compaction-policy](compaction-policy.md) | Groups and owners are a function of the log | One merge instead of 200 equal ones |
| [promotions](promotions.md) | A busy repository repacks only what its default branch reaches, and instances share the rest afterwards | Repacks and promotions write 0.17 P instead of 0.43, and keep up; a clone of all branches is 17% slower |
| [attachments](attachments.md) | Pack merges leave large blobs in their uploads | A busy repository writes 6.5 GB instead of 14 |
| [repack](repack.md) | Keep pushed deltas, and search by path | 33.3 MB, against git's 33.6 MB |
| [segments](segments.md) | History in packs of bounded size, by commit generation | A purge at 10 million objects writes 147 MiB |
| [blob-segments](blob-segments.md) | Move the versions of a file into one segment | A clone of 10 million objects is 1.17 times git's pack, from 1.46 |
| [collection-and-pruning](collection-and-pruning.md) | Fence and condemn in the log before deleting | Safe with zero grace |
| [partial-pruning](partial-pruning.md) | Replace recent packs by their reference lists, and rewrite only packs that are mostly garbage | The same requests at ten times the log |
| [pruning-throughput](pruning-throughput.md) | A partial pruning keeps pointers, and pack merges store its reference lists | Stored bytes level off at 800 pushes a second |
| [collection-on-many-instances](collection-on-many-instances.md) | One instance claims a long collection, and claimed jobs yield to throttling like compaction | 12 overlapping sweeps delete each key once |
| [pruning-scan](pruning-scan.md) | Read the log before choosing the packs | 1 attempt and 9,000 slot reads, against a failure after 73,000 |
| [sweeps](sweeps.md) | Instances claim pages of one listing | $5 a month for 200 instances |
| [due-markers](due-markers.md) | Overlapping collections keep a mark of pending work | Safe in all 63,515 states of a model |
| [purge](purge.md) | Store the purged IDs, and search related repositories | Exit code 0 means that no fork holds the secret |
| [lfs-removal](lfs-removal.md) | Condemn and retire Git LFS objects, with a floor in their keys | A purge removes them in place, in three slots per 4,096 |
| [transfer-records](transfer-records.md) | Record what a tenant had discarded before a transfer | No false holder after a squash; no printed command removes other data |
| [lost-slots](lost-slots.md) | Read the newest slot again beside each listing | Notices a lost write with no added round trip |
| [repair](repair.md) | Rebuild a lost slot in an order that fits later evidence | Reports ambiguity, where the first version lost changes |

## The instance and its store

| Entry | Decision | Gain |
|---|---|---|
| [instance-budget](instance-budget.md) | One budget for memory, disk, CPU and connections | Loads that took 4-6 GiB fit in 2 GiB |
| [overload-and-timeouts](overload-and-timeouts.md) | Fair queues per repository, since replaced | No repository takes over 3/4 of a queue |
| [clone-scheduling](clone-scheduling.md) | Clones yield the CPU to pushes; since replaced | Push p99 on a saturated core: 3-5 s to 0.5-0.8 s |
| [cache-limits](cache-limits.md) | A pack writer unpins what it has sent | Peak resident size: 728 to 498 MiB |
| [server-runtime](server-runtime.md) | Heap headroom follows the scanned heap | Peak resident size: 923 to 604 MiB |
| [server-cpu](server-cpu.md) | Fewer wake-ups, allocations and system calls | Main job: 51 to 40 s of CPU |
| [s3-first-use](s3-first-use.md) | Final denials, spread connections, a stricter probe, and measured latencies for `s3` | A denied push: from 61 s and "unavailable" to one attempt and its cause |
| [deletion-pacing](deletion-pacing.md) | The rate of deleted keys follows the throttled share of the writes | Throttled pushes beside 10 deleters, in a model: 19% to 0.1% |
| [s3-client](s3-client.md) | A small client in place of the SDK's | CPU per GET: 234 to 126 µs; per LIST: 23.7 to 2.6 ms |
| [store-hedging](store-hedging.md) | Repeat a request at 1.25 times the 90th percentile | p99 with a slow tail: 1,155 to 410 ms, for 1.2% more requests |
| [congested-store](congested-store.md) | A timeout after a slow response is congestion | Failed pushes and clones: 286 to 0 |
| [clock-skew](clock-skew.md) | Follow the store's `Date` header | An instance whose clock is hours off keeps serving |

## Format version 3, stores and backups

| Entry | Decision |
|---|---|
| [format-3](format-3.md) | Record the facts that version 2 had to infer |
| [format-4](format-4.md) | Typed fields instead of disguises; unknown fields are refused | No writer for earlier releases |
| [late-writes](late-writes.md) | Declared dependencies, and one retry loop |
| [repair-by-reset](repair-by-reset.md) | A repair appends, so instances keep running |
| [store-profiles](store-profiles.md) | One profile names a store's defects |
| [store-guard](store-guard.md) | Probe again when the store changes |
| [log-erasure](log-erasure.md) | Erasing actors and ref names from a purged log | Every slot is overwritten with a reset |
| [search-and-blame](search-and-blame.md) | Search without an index; blame as git computes it |
| [autoscaling](autoscaling.md) | HAProxy reads SRV records, and spans are built after a request has ended |
| [tenants](tenants.md) | Settings ride in the revocation list, and usage is a cache that listings check |
| [webhooks](webhooks.md) | The log is the queue, and receipts are a growing set |
| [recovery](recovery.md) | One offline command makes a copy of the bucket whole |
| [recovery-without-times](recovery-without-times.md) | `recover` asks before it gives up a missing slot, and moves what it drops to `lost/` |
| [merge-renames](merge-renames.md), [merge-reservations](merge-reservations.md), [late-merges](late-merges.md) | Merges follow renames, reserve their branch, and obey the rule for late writes |
| [backup](backup.md) | Head markers find the changed repositories |
| [missing-lfs-objects](missing-lfs-objects.md) | A setting replaces the markers |
| [keepalives](keepalives.md) | Every 2 s, wherever the protocol allows one |

## Tests and reviews

| Entry | Method | Result |
|---|---|---|
| [simulation](simulation.md) | The real server under seeded faults, in virtual time | A replayable run costs 44-63 ms |
| [deterministic-replay](deterministic-replay.md) | One process per case, and margins over many seeds | Replay is partial, so no limit relies on it |
| [history-checker](history-checker.md) | A search for a linearization of the clients' record | Checks the guarantees without the server's code |
| [checker-blind-spots](checker-blind-spots.md) | Review of what the checkers excused (model-labelled) | A failure needs a matching fault |
| [differential-testing](differential-testing.md) | One script against packlog and `git http-backend` | Compares output, refs and objects after each command |
| [independent-promise-check](independent-promise-check.md) | A second recorder and checker (model-labelled) | After its findings were fixed, all 32 verdicts held |
| [promise-check-0.4.0](promise-check-0.4.0.md) | 21 promises against the records of three recorders (model-labelled) | No lost write or wrong answer; one stall, and refusals of valid writes after pauses |
| [newcomer-check](newcomer-check.md) | The guide, a deployment and a recovery, from the README alone (model-labelled) | No wrong answer; seven gaps in the manual |
| [platform-check](platform-check.md) | An agent platform's work, from the docs alone (model-labelled) | Findings and fixes |
| [replaced-checks](replaced-checks.md) | Second reading of the checks replaced since 0.4.0 (model-labelled) | Four were loosened, and are restored |
| [weakened-promises](weakened-promises.md) | The promises that 0.4.0 weakened, and the manual's contradictions (model-labelled) | One hid a bug |
| [store-defects-status](store-defects-status.md) | What each defect of a store can still lose (model-labelled) | Fixes, failed attempts and proofs |
| [backup-leads](backup-leads.md) | Leads on backups and recovery, and the manual's steps on MinIO | Findings and fixes |
| [leads-on-verdicts](leads-on-verdicts.md) | Leads on verdicts and merges, and the matrix of keyed writes | Three bugs |
| [compatibility-review](compatibility-review.md) | Review against git's and S3's documents (model-labelled) | Findings and fixes |
| [design-review-data-path](design-review-data-path.md) | Code review of the data path (model-labelled) | Findings and fixes |
| [design-review-transports-and-tools](design-review-transports-and-tools.md) | The same, of transports, commands and tools | Findings and fixes |
| [design-review-speed-work](design-review-speed-work.md) | The same, of the changes for speed and memory | Findings and fixes |

## Measurements

| Entry | Subject | Result |
|---|---|---|
| [time-table](time-table.md) | Where the time of the main job goes, beside its limit | Push p99 455 ms, then 391, and 1.5-1.7 s on MinIO, against a limit of 273; pushes wait for 96% of it |
| [branch-lifetimes](branch-lifetimes.md) | The mixed workload deletes branches and fetches old ones, with scaled periods | Shows whether stored bytes level off |
| [agent-workloads](agent-workloads.md) | Late pushes, forks, duplicate files and lockfile edits | A one-file push wrote 20 MB, and a fork 17 MB |
| [benchmark-runs](benchmark-runs.md) | Versions 0.1.0, 0.2.0 and 0.4.0 on one machine, run by run | Push p99: 548, 374 and 387 ms |
| [cost-of-fixes-after-0.4.0](cost-of-fixes-after-0.4.0.md) | The fixed code against 0.4.0 | Push p99 on MinIO: 0.7 to 1.3 s; on the embedded store: 0.39 to 0.46 s |
| [baseline](baseline.md) | The first version that ran the main job | Later work cut its p99 by 24% and its CPU by 47% |
| [change-gains](change-gains.md) | Each change for speed against its parent | Which gains were real |
| [mixed-workload](mixed-workload.md) | All traffic at once, checked with checksums in bounded memory | Four faults that no other workload showed |
| [load-generator](load-generator.md) | A protocol-level client that checks every answer | Generator CPU: 18.9 to 13.5 s |
| [development-cluster](development-cluster.md) | The CPU cost of the local store, proxy and balancer | LIST of 1,000 keys: 38 to 10.7 ms |
| [instance-links](instance-links.md) | Model a link per instance; do not order store reads any further | Burst p99 at 40 MB/s: 1.10 times, also with ideal priority |
| [congested-links](congested-links.md) | Cancel a late hint and read only the bases; clones yield on a congested link | Burst p99 on shared links, in virtual time: 881 to 614 ms, 1,782 to 960 ms |
| [slow-instances](slow-instances.md) | Compare read latency with the log's writers; a slow instance leaves merges and the balancer's rotation | Detected after 3 s of traffic |
| [separate-machines](separate-machines.md) | 200 instances on 25 to 50 machines | Exposed congestion, and MinIO's lost writes |
| [fleet-scale](fleet-scale.md) | 50,000 against 520,000 repositories | Push p99 of 878 and 926 ms |
| [full-target](full-target.md) | The mixed workload at scale 1, lost machines, 4 million repositories and the peak rate | Scale 0.3 holds; scale 1 saturates the test store |
| [random-throttling](random-throttling.md) | Random 503 replies doubled the duration of syncs | After isolated throttled probes, a series must be longer |
| [object-layer-on-separate-machines](object-layer-on-separate-machines.md) | The time tables of format version 4 on separate machines, and its bytes by cause | Scale 0.4 runs with affinity; pruning, merge calls and bytes stand in the way of more |
| [fleet-bottlenecks](fleet-bottlenecks.md) | Why merge calls time out, and why pruning lags at 400 pushes a second | Many calls build one batch; one instance parses and copies for 250 s per pruning |
| [merge-collapse-on-separate-machines](merge-collapse-on-separate-machines.md) | Why merge calls still time out at scale 1 | A cold builder reads for 0.27 s per source, and 4 sources arrive each second |
| [fleet-target-third-run](fleet-target-third-run.md) | Two runs of the fleet target with affinity, with a time table | The pushes keep their rate; latency and merge calls do not hold |
| [peak-on-separate-machines](peak-on-separate-machines.md) | The peak, and 1,000 instances | From 3,500 to 6,900 pushes a second; p99 of 948 ms on 1,000 instances |
| [fetch-and-stream-capacity](fetch-and-stream-capacity.md) | A fetch of recent pushes reserves less; streams send whole slots and precede queued reads | 4 MiB instead of 48 per fetch; streams catch up behind a queue of 6 s |
| [ten-times-inputs](ten-times-inputs.md) | Ten times the objects, refs and file size | Trees are now visited in delta order |
| [real-repositories](real-repositories.md) | Push, clone, collect and verify five public repositories | `gc` took 2-10 times the CPU of `git gc` |
| [usage-survey](usage-survey.md) | Round trips of everyday requests | Led to [the wider first read](recent-history.md) |
