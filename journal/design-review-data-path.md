# Design review of the data path

A model-labelled review, by a model that had not written the code. It read every non-test file of `git/...`, `odb/...`,
`repack`, `revwalk`, `uploadpack`, `advertise`, `receivepack`, `maintenance`, `verify`, `logevent`, `repostate`, `layout`,
`ingest`, `repolog` and `repository`, and only those tests that it changed. Code that was added during the review was read
in part. No stored format changed. Speed was not measured again; the tests that pin request counts pass unchanged.

A clone detector reported 111 pairs of six or more similar lines in the tree. Nearly all are import blocks and struct
declarations, and it found only one of the duplicates below, the test wiring. The others share logic but not text.

## Bug

A push failed with `corrupt pack` if an object that only condemned packs held was both a new ref value and a reference
of a pushed object: for example, two branches at a commit and at its child. `ingest` listed the object twice, the object
database wrote it once, and a second pack writer took the header's count from the list. Nothing was stored, but a retry
failed in the same way while the packs stayed condemned. The count now comes from the plan.
`TestCondemnedCommitThatIsARefValueAndAParentIsCopiedOnce` failed before the change.

## Logic that existed more than once

| Logic | Copies | Now |
|---|---:|---|
| A sleep that a context interrupts | 8 | `ctxtime.Sleep` |
| Limits for indexing stored objects, with different values | 4 | `pack.NoLimits`. The copy in `ingest` had kept the default limit on delta depth. |
| The test for an absent object | 5 | `odb.Info.IsAbsent` |
| Running stock git in unit tests | 3 | `gittest` |
| Wiring a log, a cache and a manager in tests | 3 | `repotest.OpenRepository` |
| A two-generation cache of inflated objects | 2 | `memcache.ContentCache`. In `odb` it now counts a buffer's capacity, not its length. |
| Planning a pack of exactly some objects | 2 | `odb.Snapshot.PlanObjects` |
| A pack's header and checksum around copied entries | 2 | `pack.Writer.CopyEntries` |
| The set of protected keys | 2 | `State.GetProtectedKeys` |
| The bound on the compression ratio | 2 | Only in `pack.Inflate` |

## Other changes

| Finding | Change |
|---|---|
| `odb.VerifyPack` was in the binary, with a switch in the walk, but only tests called it | It is a test file, and the switch is gone |
| `advertise.NewResponse`, `SidebandWriter.MaxDataSize` and `ObjectSet.Union` had no caller in the product | Removed |
| Files with several jobs | Pins, sources and large objects in `repostate`; upload discovery in `repolog`; the spooled pack in `ingest`; sources and sweep claims in `maintenance`; and six smaller splits |
| Metaphors as names: lane, overdraft, appendix, spent | `jobQueue`, `overLimitPermit`, `baseSpool`, `obsoleteManifestKeys` |
| Parameters named `repository` shadowed that package | `repo` |
| Six comments were wrong or needed the code to be understood | Rewritten |
| No test covered the abort of abandoned multipart uploads | One covers `gc NAME`, `gc`, a sweep and a dry run, on a fake list of uploads |
| The manual differed from the code | Corrected: when the default branch can be deleted, the JSON fields of `log`, the threads of `gc`, settled sizes, the bitmap minimum, read-ahead of large trailers, cache lifetimes |

No import points up the layers.

## Left as it is

| Finding | Reason |
|---|---|
| `odb.packStream` hashes a pack as `pack.Writer` does | It skips hashing when the states are known, which is most of the cost of a repeated clone |
| `revwalk.compareTrees` and `object.VisitChangedEntries` both compare trees | The first reports both sides with paths. The second reports one side and skips equal bytes without parsing them. |
| `verify` walks the graph with its own code | It must share none with the commit graph and bitmaps that it checks |
| `ingest` has its own breadth-first walk | It runs on pushed commits, which no snapshot holds yet |
| Worker loops in `pack` and `repack` | Each worker owns different state, and the indexer starts no goroutine for a small pack |
| Three readers over a head and a tail (`Spool`, the upload body, `blockcache.localSource`) | About ten lines each, in three layers, with different error contracts |
| `receivepack` and `uploadpack` each read a section of packets | Their limits and errors differ |
| `git/inflate` and the CRC combination in `advertise` repeat library functions | See [pack indexing](pack-indexing.md) and [ref advertisement](ref-advertisement.md) |
| `pktline.Writer`, `object.Validate` and `advertise.Cache.GetSize` are used only by tests and the simulation | They are short, and those callers would each need a copy |
| `packlog verify` compares only the number of objects that the commit graph and bitmaps reach | The exact comparison in `VerifyPack` would index every pack once more |
| Short verb names in `repolog` and `repostate` (`watch`, `follow`, `contend`, `judge`) | Other changes to those files were in progress |

# Second review, before the release

A model-labelled review, by a model that had not written the code. It read every non-test file of `layout`, `repostate`, `repolog`,
`receivepack`, `verify`, `maintenance`, `repack`, `revwalk`, `odb/...`, `ingest`, `uploadpack`, `advertise`, `admission`, `browse`,
`commitbuilder`, `repository` and `git/...` at `6b51667`, and only the tests beside its changes.

## Bugs

Each had a failing test before its fix. None lost data or gave a wrong ref; four kept data in the bucket for too long.

| Bug | Cause | Found by | Test |
|---|---|---|---|
| A name that was deleted, used again and deleted again kept the second repository's packs for good | A collection that released the first deletion took the announcement of its own `unpin` for an upload that would cause another visit. It wrote no due marker, and then deleted that announcement. | Random life cycles: 61 of 400 seeds left keys behind, and none after the fixes | `TestNameThatIsDeletedTwiceIsCollectedAfterEachRetention`, `TestRandomLifecyclesLeakNothing` |
| After a rename from A to B and back, a purge kept the unreachable objects, and reported them as shared with the source | A counted as another user of its own packs | Reading | `TestPurgeAfterRenameToOriginalNameRemovesPacks` |
| The objects of a purge that crashed between `condemn` and `retire` were never pruned | The sweep that resumed it rescued them for its own retention period, but the log already recorded them as pruned | Random life cycles with crashes: 1 of 300 seeds | `TestSweepsPruneTheObjectsOfCrashedPurge` |
| A busy repository whose pinned uploads filled a sweep's page was visited as rarely as a quiet one: once a week after a month | The page showed only old uploads | Reading | `TestBusyRepositoryIsVisitedIfPinnedUploadsFillThePage` |
| The API's history differed from `git log` for commits of equal time | The heap broke ties arbitrarily | Reading | `TestPagesOfHistoryHaveGitLogOrder`, now with three clocks |

Reading had passed over the first bug twice. The tests of each step were right, and the simulation checks the garbage that a state
no longer protects. No test had checked that sweeps alone release every pin after an arbitrary sequence of steps.

The changes that followed `6b51667` were reviewed in the same way, except those to `history`. They gave three more.

| Bug | Cause | Found by | Test |
|---|---|---|---|
| `repair` could give a fork's pin another ID, after which the source could delete the fork's packs | The comparison with a checkpoint ignored the pins | Reading | `TestRepairRefusesWhatTheUploadsDoNotExplain` at the time; see [repair](repair.md) |
| Pushes of crashed instances were committed however old they were, if 11 or more of them waited | A listing had been shortened, and no longer held the instance's own upload, which had served as the clock | Reading | `TestAbandonedUploadIsNotCommittedMuchLater` |
| A fetch failed with an internal error in the 10 s after a pruning of the client's commits. This bug was older. | It found them on cached state, then moved to fresh state for another reason, and retried only if the state changed once more | Stock git, in 1 of the 105 seeds below | `TestFetchSurvivesPruningOfAcknowledgedHave` |

## Checked without a finding

| Check | Extent |
|---|---|
| Random pushes, forks, renames, deletions and restores, then a purge of the only remaining repository | 600 seeds. No unreachable object or unprotected pack stayed. |
| Stock git against 3 instances, on random histories with octopus merges, skewed times, tags and both hash algorithms. Clones and fetches with depth, deepen, since, exclude, unshallow and filters in protocols 0 and 2, beside `gc --grace 0s`. `git fsck` followed each fetch, and most clones were compared with one from a local git. | 215 seeds of up to 50 steps; 14 ended early with the client error below |
| The same after the changes to lookups, graphs and the prefix | 120 seeds |
| The same with a 2 MiB cache, lookup keys cut to 12 bits, and the thresholds of joins, merges, filters and the recent tier near zero, so that small repositories take the paths of large ones | 105 seeds; only the failure above |

Two differences from a local git were no fault. A `tree:2` clone once had four more objects. And `--shallow-since` or
`--shallow-exclude` can name a shallow commit that the pack lacks, as git's own server does; a later deepening in protocol 0 then
fails in the client with `error in object: unshallow`, except that a partial clone over `file://` fetches the commit on demand.

## Other changes

| Finding | Change |
|---|---|
| 100,000 pinned uploads could hide the garbage behind them from every pass of collection | Protected keys do not count toward the limit |
| The view of a push could move to an older state | It never does |
| A rename lost a pending pruning | The `create` of the new name records it |
| An API commit that moved a submodule without naming its mode failed with a type error | It keeps the mode |
| No command reached `pktline.Writer`, `object.Validate` or `ValidateAndVisit` | Deleted |
| Names without a noun in `repolog` and `ingest`, such as `watch`, `follow` and `judge`; `odb/rebase.go` had nothing to do with git's rebase | Renamed |
| `odb/locate.go` held single lookups, batches and their sort keys | Split |

## Left as it is

None of these was reproduced by a test, unless it says so.

| Finding | Reason |
|---|---|
| After sweeps have been off, waiting uploads look pinned, and their first visit comes after up to a quarter of the pause (seen in the random test) | They are still collected. Telling the cases apart needs a mark per repository. |
| After a rename to an earlier name, `gc` reports the live packs as pinned too (seen in the random test) | They are: the old names hold them. Nothing is stored twice. |
| `verify` goes on to its later stages once its report holds 100 problems, and could then fail on a tag without a target | It needs 100 damaged slots and a missing object |
| A `repair` that crashes after its last slot leaves the old checkpoints, and a second run finds no gap | `verify`, which the manual prescribes next, names them as safe to delete |
