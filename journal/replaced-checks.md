# Second reading of the checks replaced since 0.4.0

This review is model-labelled: a model that wrote none of the changes read every change to an existing test, limit, scenario file or checker from `c44e15ce` to `fd26b5fe`.
It ran single tests on a loaded machine, and ran former workloads against the new code. "Unlisted" marks a change that its author had not declared.
It searched the new tests for missing assertions, wall time and unseeded randomness, read the matches in part, and repeated about 30 of those tests 8 to 260 times. None failed.
It did not run the simulation's seeds, and did not check that each new test fails without its fix.

Two checks were loosened, and have since been restored: the limit on a push's wait as an expected failure, with the further case below. The flaky test was changed as proposed.
The others are as strict as before, or follow a deliberate fix. Latencies of `commitload` are in round trips, as mean ± standard deviation.

| Check | Change | Verdict | What would make it as strict |
|---|---|---|---|
| `TestPushYieldsForLessThanTheTimeoutOfHAProxy` | The merge call now ends after 90 s instead of 16 minutes. The former workload moved to a test without a bound on the wait. | **Loosened.** The cost is recorded, but the test was not wrong. On its former workload a push now waits 103.6 s against the limit of 90 s, and behind an attempt of 10 minutes it waits 596 s. The new case of 2 minutes delays no push (0.2 s at most), since the reservation's own upload outlasts the call. The case of 40 s reaches 29 s. | Assert the 90 s in `TestMergeThatOutlastsTheTimeoutOfHAProxyRejectsOnlyPushesThatItMakesStale` as an expected failure, with a known issue. Add a case that delays only the pack (`startSecondMerge`; a push then waits 39 s), and require a wait above 30 s. A fix that was not tried: refuse the push after about 80 s with a reason that names the reservation, instead of `stale`. |
| `requireEveryStoredKind` (unlisted) | `/log/tail$` and `/repair-` are no longer required. Four key patterns and three operations are added. | **Loosened** for `/log/tail$`: the code still writes that key, and the new fixture has nine. No code of 0.4.0 writes `/repair-`. The check runs only when a fixture is written. | Require `/log/tail$` again. |
| `TestBurstOnEachProfile`, MinIO on a rotational drive | p99 from 15 to 32 | Follows the read-back of each slot, whose cost is recorded. Twelve sets of seeds gave 25.6 ± 3.3, so the limit is no wider than the rule of 4 standard deviations. CI's seeds give 22.6 ± 0.3, so a slowdown of 40% would pass. The new limit also absorbs an earlier rise from 12.7 to 14.8, whose cause is only presumed. | Nothing under the rule. Pooling 24 seeds does not narrow it (25.5 ± 2.3). The case on `minio-patched` is the tight one. |
| The same, 2 a second | p99 from 16.4 to 32.5 | Follows that fix. Sets of seeds: 27.0 ± 1.8. CI's seeds: 27.3 ± 0.8. | Nothing |
| The same, 20 a second | p99 from 16 to 23.7 | Follows that fix. Sets of seeds: 21.0 ± 0.5. CI's seeds: 21.1 ± 0.3. | Nothing |
| The same, plain burst | Commit p99 from 14 to 27 | Follows that fix. Sets of seeds: 19.5 ± 2.4. CI's seeds: 17.3 ± 1.1. | Nothing |
| The same, short of CPU | Commit p99 from 20 to 34.6 | Follows that fix. Sets of seeds: 22.6 ± 2.4. CI's seeds: 22.9 ± 2.0, and 29.1 at most in 20 runs. | Nothing. A lower limit could fail at random. |
| The same, slow listings | Commit p99 from 26 to 32 | Follows that fix. Sets of seeds: 23.7 ± 2.5. CI's seeds: 22.6 ± 1.6, and 25.8 at most. In all six cases the workloads, the seeds and the limits on writes are unchanged. | Nothing |
| The same, `minio-patched` (new) | p99 of 13.2 | Within the rule: 10.7 ± 0.6. | Nothing |
| `TestRebaseEqualsGitRebase` | Its merge commits now keep the changes of their second parent. `TestRebaseDropsNoChangeOfAMergeCommit` runs the former kind on the same 40 seeds. | Follows a fix. Each seed still has exactly one accepted result, which git computes. A conflict is expected only where git's rebase differs from the merged tree. | Nothing. The branch for a conflict could also require that `main` is unchanged. |
| `TestPathPatterns` | Every former case is kept, for four modes. A regular file is now allowed at `.github`, and at `.github/workflows` for patterns of its contents. | Follows a deliberate change. The manual promised the refusal only for a symbolic link. Links and submodules are refused at more paths, and a new test compares with `git check-ignore`. | Nothing |
| `TestFirstReadAfterASilentLossShowsALaterPush` | The warm log is a reader instead of the last writer. Four profiles assert the fix. | As strict. The former workload gives the same results: `generic` omits the push, and the four others report the lost slot. | Nothing. Keeping the writer as a second case would cost little. |
| `TestCombinerSkipsADamagedUploadWithTheCurrentTimestamp` | Sixteen pushes from eight clients, instead of eight in sequence. Four profiles assert the fix. | As strict. The former workload gives the same results on all five profiles. The expected failure occurred in all 260 runs, 200 of them with the race detector. | Nothing |
| `TestPushCoversADamagedSlotAboveOneMebibyte`, `TestSecondAnnouncementOfALargeDamagedUploadIsNotAdopted`, `TestIntactUploadIsAdoptedAfterAFailedStoreRequest` | They also cover stores that skip syncs, with a real Git LFS object. | Stricter. The expected failures remain for the other stores. | Nothing |
| `TestDelayedCopyWithAnotherSourceCommitGetsNoOtherAnswer` | An expected failure became an assertion on the profile `versitygw`: an unknown outcome and an unchanged branch, instead of the first answer. | Follows a fix. A second, different answer still fails it. A store that overwrites under the profile `generic` is no longer shown. | Nothing |
| Simulation: profiles | The 200 seeds on `generic` keep every phase. `aws` and `minio` add 40 each, and `aws` skips the loss of slots. | Stricter | Nothing |
| Simulation and fixtures: `SameBlobs` for `SameOldValues`, and `SentAt` (unlisted) | `SameBlobs` is the new name of the former behavior. A paused request states its time of sending. | As strict. No seed covers the new meaning of `SameOldValues`. | Nothing. The added seeds could cover it. |
| Scenario files of `commitpolicy` | Four times `wait until` for `wait` | Follows the combiner's new deadline. Every action is unchanged. | Nothing |
| `TestFirstResponseResolvesTheProfile` | `AmazonS3` on another host gives `unknown`. Two cases are added. | Follows a fix | Nothing |
| `TestOnlyConnectionsWithoutACommandAreLimited` | An idle authenticated connection must now be closed, and one with a command must survive. | Follows a fix, with the same counts | Nothing |
| Two tests of archives | They skip the global header, and one skips directories. | As strict: no entry of any type may name `.git`. | Nothing |
| `TestVerifyFindsEveryDamagedKeyAndANewCopyReplacesIt`, `TestListingThatOmitsSlotsOrSnapshotsDropsNone` | A damaged fork must be named. More listings are omitted. | Stricter | Nothing |
| `requireIncompletePurge`, `TestPurgeOfOneObjectKeepsADeletedRepositoryRestorable`, `addLargeObject` | A new remedy, one more field, a true hash | Follow fixes; still exact | Nothing |
| `TestRequestWithSlowAnnouncementsIsMergedBesideInstancesThatLoadCheckpoints`, `TestConcurrentPushesFillTheRefQuotaExactly`, the upgrade load (unlisted) | An expected failure became an assertion with the same limit. One more quota. No failover beside a release of the same format. | Stricter | Nothing |
| Writer of bucket fixtures, and `TestBucketsOfReleasedFormatsAreBackedUpAndRestored` (unlisted) | The writer stores a recovered fork and a reservation, instead of the replacement pin and the notice of format 2. The restore names a local source endpoint. | As strict. The earlier fixture and the assertions are unchanged. | Nothing |
| Development cluster, store models, `TestOneStallDoesNotExtendAReservationByMinutes`, and callers of changed signatures (partly unlisted) | The embedded store names itself and is declared durable. New options of the models are off by default. | As strict. A new test covers a store that is not declared durable. | Nothing |
| `TestHAProxyDoesNotAbortTheLastAttempt` (new) | It uses all 10 retries under the real check timeout of 550 ms. | Depends on load, by reading: one late health check can consume a retry. It passed 12 of 12 runs. | Start it with `startHAProxyWithoutCheckTimeouts`. It fails its check with a 503, so it needs no timeout. That variant passed 4 of 4 runs. |
| Three new intermittent expected failures, of throttling and overload | They pass with or without their symptom. | They cannot fail at random on that symptom, and cannot show that it got worse. | An upper bound beside each symptom |

## Later changes

Another model, which wrote none of them, read the changes to existing tests from `fd26b5fe` to `5b1ec78b`. It ran none, and found no check that was loosened to hide a failure.
Two expectations, both of tests that are newer than 0.4.0, became weaker with a fix: a large body on a reused connection has no time of sending, and content in Shift JIS or CP1252 is refused instead of converted.

## Changes from `9243c39b` to `07b9d9fb`

This reading is model-labelled: a model that wrote none of the changes read every change to an existing test, limit or checker, and two earlier ones.
It ran the former limits of `commitload` against the new code, and five other tests with added output, workloads or mutations, on a loaded machine.
It ran neither the simulation nor the chaos run, and did not check that each new test fails without its fix.

One limit is much wider than the cost that it follows, and two tests were loosened without need. Two bugs that were still open had lost their expected failures, and have them again.
The other changes are as strict as before, or follow a deliberate fix. Latencies of `commitload` are in round trips.

| Check | Change | Verdict | What would make it as strict |
|---|---|---|---|
| `commitload`, "clones saturate the instances" | Commit p99 from 8 to 32.5 on `generic` | Follows the checks for lost writes, whose cost is recorded, but is **wide**. Its one seed gave 9.7 in four runs, so a threefold slowdown would pass. Other seeds reach 21, and pools of six gave 14.2 to 19.0. `aws` keeps the limit of 8. | A limit near 13 for this seed, which its author declined: the figure varied under load. |
| `commitload`, five other limits that the new code exceeds | Reads of uploads 0.01 to 0.75, cost 33 to 33.6, and p99 5 to 7.1, 22 to 32.5 and 31 to 44.4 | Follow the checks for lost writes, whose cost is recorded. CI's seeds give 0.59, 33.4, 5.4, 25.8 and 31.5-32.3. Workloads and seeds are unchanged. | Nothing. `aws` keeps all five former limits. |
| `commitload`, eight limits that the new code still meets | Raised by 0.3% to 29% | Follow that fix and the rule of 4 standard deviations: CI's seeds are within 5% of each former limit, and pooled runs do not replay. | Nothing. `aws` keeps the former limits of the two whose p99 rose most. |
| `TestMergeIsNotUpToDateAfterAConcurrentSquash` | It also accepts the refusal of a late write. | **Loosened** at every pause, although the fix needs it only before the call's first state. It is now accepted only for a request that was not stored, and `up_to_date` is still forbidden. | Done |
| `TestRandomThrottlingBesideFewEventStreamsDelaysNoRequestForAMinute` | An expected failure became an assertion, for shares of 15% to 25%. | As strict for those shares, but **the bug remained** at 35-45% without streams, in 8 of 18 runs, and had lost its known issue. That is fixed, and the remainder is an expected failure again. | Done |
| `TestPausedPurgeDoesNotApplyToALaterRepository` | A purge may succeed if the secret is gone and has no holder. | Follows a fix. Both pauses that leave the secret still give the error, and the later repository must be intact at all six. | Nothing |
| `TestRemedyForADeletedHolderDoesNotPruneALaterRepository` (earlier) | A later repository of the fork's name, which shares one file, is no longer a holder. | The former expectation was wrong: that repository is no fork, and the printed remedy destroyed its data. The list is still exact, and the branch must still survive. The fix itself then missed real forks in recovered copies, which this test does not cover. | Nothing |
| Chaos: a purged fetch (`9243c39b`) | Its control listing is repeated on every instance until one answers. | As strict. A commit that is still a tip is a violation, and so is no answer within 45 s. The run that prompted it remains unexplained: nothing recorded whether its commit was a tip. | Nothing |
| Chaos and simulation: refusals of late writes, and `stale` across a repair | See the next table. | Stricter | |
| `TestRepairReportsALostUploadThatNothingRefersTo` | An expected failure became an assertion: the slot is unproven, instead of the plan being ambiguous. Two cases are added. | Follows a fix. The push is still omitted, but no longer with exit code 0. | Nothing |
| `TestSourceWhoseLaterCommitIsAmendedDuringEveryUploadIsMerged` | Concurrent updates twice a second replace one inside each upload. | As strict, with the same bound of 10 uploads. The former hook would wait for the reservation of its own call. | Nothing |
| `TestPushYieldsForLessThanTheTimeoutOfHAProxy`, `TestSourceThatItsForkDeletesDuringTheUploadIsNotMerged` | Expected failures became assertions. They write through the server's ingester. | As strict. Each remainder has a new expected failure. | Nothing |
| `TestRequestFromBeforeARollbackIsNotMergedAfterIt`, `TestDelayedCopyWithAnotherSourceCommitGetsTheFirstAnswer` | The rollback must survive at every pause. A copy must get the first answer. | Stricter | Nothing |
| `TestCopyWithAShortStallDoesNotUndoARollback`, `TestGuardPreventsAnOverwriteBetweenPeriodicRaces`, `TestFirstPushAfterTwoCoveredUnreadableSlotsSucceeds` | Expected failures became assertions. | Stricter. Each remainder has a new expected failure. | Nothing |
| `TestWarmReaderWithTwoCoveredUnreadableSlotsIsInvalidated` | Its store hides ETags. | Follows a fix: with ETags the log survives, which another test asserts under the same 15 s. | Nothing |
| `TestSlowClockDoesNotEndTheRetentionOfAnIdleRepository` | An assertion, with one wrong clock at a time | Follows a fix, and the former workload passes. The remainder, with two wrong clocks, had no test, and now has an expected failure. | Done |
| `TestHAProxyEndsAFetchOnlyIfItsInstanceIsPaused` | An assertion. The paused mock is silent instead of resetting its checks. | The former mock was wrong: a paused process resets nothing. The other instances must keep their fetches. | Nothing |
| `TestHAProxyHidesFailedAttemptsFromTheClient`, `scaleConnectionLimits` | No check timeout of 550 ms; one more scaled limit | As strict: the mocks fail their checks by status. | Nothing |
| Five tests that count the GETs of a sync or push | One more read of the last slot | Follow a fix. Round trips and the limits on probes are unchanged. | Nothing |
| `TestRequestsOfMaintenance`, `TestCombinerSkipsRestoredUploadsWhateverTheirTimestamps` | The former expectations hold on `aws`. `generic` gets 20% more GETs, and adopts only stored content. | Follow that fix | Nothing |
| `TestConversations`, and the comparison of fetches with git (unlisted) | No `shallow-info` without a depth | Follows a fix for dulwich. Git's section must be empty to be ignored. | Nothing |
| `applyWithGit` (unlisted) | It applies a series commit by commit. | Follows a fix. A new test compares with the tree of the last commit. | Nothing |
| `TestErasureReportsARelatedLogUntilThatIsErased` | The case of an old pin moved to a test that requires the actor to be gone. | Stricter | Nothing |
| `TestConcurrentLogsAgreeWhileTablesAreReplaced`, `TestSlowCombinerIsReplacedInTimeOnEverySeed` | The first is seeded, and the second replays. | The same distributions, seeds and limit. The first no longer draws new seeds in each run. | Nothing |
| Chained incidents of backups, mutations with two patches of one file, and the other expected failures that became assertions (partly unlisted) | No allowance for a lost Git LFS object; every patch applies; more cases | Stricter | Nothing |
| `TestOverwrittenSlotReachesNoConsumer` (unlisted) | The overwritten slot has a push instead of a deletion, and the deliveries are no longer inspected. | **Loosened.** Without the read-back before a prompt delivery, one case fails instead of all three. Neither version detects the lack of the read-back in a sweep. | Done: the receiver asserts that no body names the overwritten ref. |
| `TestErasureNamesTheForkThatKeepsALog`, `TestErasureKeepsTheLogAndPacksOfALinkedRepository` | The erasure must report the log of a purged fork until that is erased too. | Follow a fix, with exact counts | Nothing |
| `TestOldPacksWithoutALogAreKeptInACopyWithNewModificationTimes`, `TestReadOfRefsShowsNoSlotThatIsThenOverwritten` | Expected failures became assertions. The first dates the other repository's push a month earlier and renews every time. The second reads through the advertisement and the API. | Follow fixes. The first covers a copy that renews every key, not one that renews only packs. | Nothing |

### Checks that were loosened between 0.3.0 and 0.4.0

| Check | Now |
|---|---|
| The race of two pushes on an overwriting MinIO | Restored: `TestRacesOnAnOverwritingStoreLeaveEveryAcknowledgedPushReadable` runs 160 seeded races. |
| Simulation: `stale` across a repair | Restored, and the server is fixed. |
| Chaos: "could undo a change" | The former check was wrong: a late copy must be refused to keep a rollback. A push now needs a conflicting write as well as a fault. Lifecycle calls still need only a fault, so for them it is **neither** restored nor replaced by one as strict. |
| Simulation: refusal of a late lifecycle call, and of `restore-ref` | The former checks were wrong: the store's times have whole seconds, so a change just before the arrival cannot be told from one after it. The refusal now needs a change of the call's own names, at most 4 s old. The same bound for pushes failed in 1 of 3,000 seeds and was not kept, so a push can be refused for an older change than the manual states. |
| Simulation: `no-condemned-input` | Restored, by its author's measurement: without the check that restates the rule, 2 of 5,000 seeds lose objects. |
| `mixed` fetches only the current `main` | **Neither.** The former checker changed the workload, but no sample of earlier values is fetched in its place. Each value must still be an ancestor, so its objects are fetched. |
| A stubbed restart rule | Restored: the tests of `repolog` run the real rule. |
| Rolling upgrades and mixed fleets | Restored for releases of the same format. The ordered rclone copy is no longer promised. |
| `gc` on an unrecovered copy | Restored in the last test too. |
| Steps of the store's clock in the simulation | **Neither.** Only unit tests cover them. |

## Changes from `07b9d9fb` to `fa4e1467`

This reading is model-labelled: a model that wrote none of the changes read every change to an existing test or checker, and one earlier change.
It replayed two failing seeds with the former conditions, ran CI's 280 seeds and the three seeds named below once with stricter ones, and measured the age of refused changes in a unit test.
It ran neither the chaos run, `mixed` nor the end-to-end test, and did not check that each new test fails without its fix.

Two conditions of the simulation are looser. One corrects a wrong check, the other excuses an open bug, and both are wider than their seeds need.
Both concern only refusals of valid writes. No check for lost data or wrong answers is looser, and no seed or workload of CI's simulation changed.

| Check | Change | Verdict | What would make it as strict |
|---|---|---|---|
| Simulation: the duration from which a write may be refused as late | 0.4 s instead of 1 s | The former check was wrong: the manual already stated 0.4 s, and in seed 1,211,113 the deletion is accepted 0.2 s into a stall of 0.9 s. The new one is **wider than the rule**: it accepts a change up to 4 s before the arrival, but a short stall may be refused only for a change stamped during it. | Requiring a change after the arrival was tried, and failed 1 of 20,000 seeds (3,015,924 on `minio`): a stall of 0.9 s was refused for a change 0.15 s earlier. The manual says that this case relies on the writer's clock, so the condition was not kept. |
| Simulation: the 4 s bound on the age of that change | It starts at the first sample of the store's clock that is under 1 s old, instead of at any sample. | **Loosened** for lifecycle calls and `restore-ref`, to no bound until that sample. It follows no fix: it excuses an open bug, which has an expected failure, and the manual's promise was weakened with it. The two failing seeds (1,300,408, and 1,305,211 on `minio`) are refused pushes, which had no bound before. | Done: 4 s for the other calls, and 14 s for a push. |
| The same bound, for pushes | Added | Stricter. The manual's new limit without a prompt reply, "up to 10 s", is **unchecked and too low**: a push was refused for a rollback 11 s old after a first reply of 9.9 s, and for one 30 s old after a reply of 11 s, which gives no sample. | The manual is corrected, and states no limit for that case. |
| Simulation: a step of the store's clock | Added as an option, which widens the bound by the step | As strict without the option. CI does not set it. With it, the bound is wider by up to 40 days even before the step. | Widen it only for a change that precedes a past step, and run some seeds in CI. |
| Chaos: refusal of a late lifecycle call | It needs a conflicting change as well as a fault. | Stricter, but only in part: after a client's first acknowledged rename, a fault alone suffices again. | Bound the age of a rename. |
| `mixed` | It fetches up to 32 earlier values of `main` after the run. | Stricter. It samples them after the load, not under it. | Nothing |
| `TestUsageFollowsForksAndRenamesUntilTheNamespaceIsPurged` (earlier) | The erasure must fail for 1 of 6 names until the fork's namespace is erased, and then succeed. | The former expectation was wrong: it required success while the fork's log kept the copied refs. All later assertions remain. | Nothing |
| `TestSourceThatExpiresDuringTheUploadIsNotMerged`, `TestSourceWhoseForkIsDeletedAfterTwoRenamesIsNotMerged` | Expected failures became assertions. | Stricter, with the same workloads except for the new names. The remainder, a killed withdrawal, has a new expected failure. | Nothing |
| `TestConditionCheckFailsACreateOnlyIfTheStoreIsUnavailable` | It waits 2 minutes of virtual time after its assertion. | As strict. It follows the deletion in the background, which a new test requires. | Nothing |
| `TestCopyIsNotMergedAfterRollbackAndPurge`, the receiver of the webhook tests | One more assertion each | Stricter | Nothing |
| The fixtures `lateWrite` and `burstScenario`, and the simulation's `Options` | New parameters | As strict: their zero values give the former behavior. | Nothing |

## Changes from `6b37b008` to `70ae747f`

This reading is model-labelled: a model that wrote none of the changes read every change to an existing test, limit or checker. No test was removed or renamed.
It ran former workloads against the new code, removed fixes by mutation, and repeated 82 new tests 60 times each with `-cpu 2`, on a loaded machine. It did not repeat the 11 new end-to-end tests.

One replaced check hid a regression, and one new test fails now and then because of a bug. The last column names changes that were run. They have been applied, after a second model's reading.

| Check | Change | Verdict | What would make it as strict |
|---|---|---|---|
| `TestLaggingReplicaIsWholeAfterAnInterruptedRecovery` | Both runs pass `--discard-missing-logs`. | **Loosened, and it hid a regression.** Only 3 of its 100 seeds lack a log. Seeds 7, 8, 29, 52 and 65 recover without the flag, unless the run is interrupted after it has deleted a name's slots. The next run then reports "its whole log is missing" and leaves the name unfinished, although the manual says to run it again. No data is lost. | Pass the flag only if a dry run asks for it, for a name without slots. Fix `recover`: a name with the upload marker of an interrupted run has no missing log. With both, 500 seeds pass. |
| `cluster.recoverBucket`, `TestChainedIncidentsLoseNothingThatNoCommandReports` | They always pass the flag. | **Looser than needed.** The default mode no longer ran. Of the 67 tests in the files that use the function, 17 fail without the flag, as do 4 of the 60 seeds. | The same condition. All pass with it. |
| `TestRcloneCopyUnderLoadRestoresEveryEarlierPush`, `TestCopyWithNewModificationTimesThatLacksTheLogOfANewRepositoryIsRecovered` | They pass the flag. | Follow a fix, with the same assertions. Both copies lack a log; the first exits with 5 without the flag. | Nothing |
| Three other tests of missing logs | Recent packs must be kept too. One test also deletes the uploads. The remedy is the flag, and the fork is checked during later collections. | Follow that fix. The first and the last are stricter. | Nothing |
| Simulation: rollback | After a loss of the newest slots, the operator takes the rollback that `repair` offers. | **Loosened**, and the need could not be shown. A repair that gives up now passes if the rollback loses no required push. Without the step, CI's 320 seeds pass. So does seed 3500257, its stated reason: on three profiles, with and without a clock step, and on `generic` and `minio` at the commit that added the step. | Remove the step until a seed needs it, and then allow it only for that error. |
| Simulation: late refusals | A refusal needs a duration, or a change during a stall. A step of the store's clock counts only once it has happened. 40 more seeds have one. | Stricter. A lifecycle call may now be refused from 16 round trips, which could be below the former 0.4 s, but never was in 8,180 checks. CI's seeds pass with that bound too. | Nothing |
| `commitload`, "clones saturate the instances" | One seed with a p99 of 32.5 became a pool of 8 with 26.5, and a median of 4.3. | Stricter. The workload is the same, and the pool includes the former seed, which gives 9.7. The pool gave 15.3 and 4.04. | Nothing |
| `scaleConnectionLimits` | It disables the new backend `spare`. | As strict: `spare` cannot hide a fault of the older rules. Its three tests also pass with `spare` enabled, and a new test uses the shipped limits. | Nothing |
| `TestHAProxyLeavesALargeAdvertisementToADrainingInstance` | 8 failed checks instead of 4 | As strict: two backends send them, at the same interval. | Nothing |
| `TestGetReturnsOnlyTheRequestedRange`, `TestSlowResponseThatMakesProgressDoesNotTimeOut`, `TestSignerFollowsTheStoreAfterExpiredToken`, and the fake servers of s3store | They use the profile `generic`, or send the key digest. | As strict, with the same cases. Their fakes cannot answer the listing that `unknown` now sends; the first two were seen to fail on that profile. The parsing of ranges and the timeout do not depend on the profile. | Nothing |
| `TestContentOfAnotherKeyFromAnEarlierReleaseIsAFailureOfTheStore` | An expected failure became seven assertions. | Stricter. An expected failure remains for equal sizes behind a proxy. | Nothing |
| `TestInstancesShareTheWriteRate` | An expected failure became an assertion, with a shared budget of two minutes. | **Looser for a burst**, and stricter for the sustained rate. The former workload still admits the second write at a rate of 1, so only the factor changed: 2 instead of the number of instances. The manual states it, and the journal says why one minute failed. The new test has both bounds, on 20 instances. | Nothing under that design. It is a weaker limit than the former test expected. |
| `TestIdleRepositoriesCostSweepsNothing` | 6 LISTs instead of 5 | Follows a fix, whose cost is recorded: one LIST of the rate tickets per sweep, not per repository. Still exact. | Nothing |
| `TestRepositoryInUseIsChargedUpToItsShare` | A capacity of 8 MiB instead of 32 | Follows the new share of a quarter. Still exact. | Nothing |
| `TestCeph`, `TestFirstResponseResolvesTheProfile`, `putBucketResource` | The profile is `ceph`. Status 204 is accepted for a policy. | Follow a fix. `TestCeph` has one more case. | Nothing |
| Other expected failures: creation during an erasure, a repeated purge, later attributes, clone size, go-git's parent, a saturated store, refs of slow clients, HTTP/2 advertisements (two tests) | They became assertions. | Stricter, on equivalent workloads. The clone's limit fell from 1.5 to 1.2 times. The advertisements' budget gained the pool `Streams`, and 111 must be served. | Nothing |
| Chaos checker | An old rename explains no refusal. | Stricter | Nothing |
| Callers of changed signatures, extracted functions, lists of profiles | No assertion changed. | As strict | Nothing |
| `TestUploadsToManyInstancesSucceedWithinTheRetriesOfGitLFS` (new) | Its choice of instances and tickets is unseeded. | **Fails now and then, because of a bug**: 1 of 60 runs, and 5 of 1,000 of the case "10 on 2". An upload needs a ninth retry. An upload that the instance's own budget refuses gets a retry time without a ticket, so both instances give out the same times. None of the other 81 tests failed. | Give a retry delay above a minute a ticket too. Then 1,000 runs need 5 retries at most. Tickets for every delay failed the test of one instance, and tickets only after a shared refusal still failed 3 of 2,000 runs. |

### New tests without their fixes

| Test | Mutation | Result |
|---|---|---|
| `TestOnlyASoleKeepLastOfOneReplacesTheConfiguredPolicy` | The configured flags are not cleared. | Fails |
| `TestPurgeFailsForALargeObjectThatNoRefReaches` | `failsForLargeObjects` is not set. | Fails. It checks the error, and not the exit code. |
| `TestWriteWithAnyVersionIDShowsVersioning` | The flag is never set. | Fails |
| The tests of the command `purge` | `runPurge` does not copy that flag to its summary. | **Pass**: they do not cover that line. |
| `TestDiscardedSourceKeepsItsPacksWhileTheStateOfAForkIsUnknown` | No `keepPacksOfUnknownForks` | Fails |
| `TestRepositoryThatIsRenamedAfterTheListingIsReported` | Only the last former name is followed. | Fails, only in the case of another namespace |
| `TestRequestThatAnErasureRejectsDoesNotReportAnotherRepository` | `describeWrite` keeps the error; a rename ignores the erasure; a request with an ID is repeated. | Each fails: in both creations and the fork, in the rename, and in the creation with an ID. |
| `TestConcurrentLoadsAreAdmittedByTheirStoredSize` | A fixed reservation; no limit on loads of unknown size | Each fails |
| The two tests of `mailmap.EstimateMemory` | No memory per entry; the former 48 times the size | Each fails one test |
| The tests of blame | `ReadMailmap` charges 48 times the size again. | **Pass**: no test reads a large file through the API. |
| `TestFirstResponseResolvesTheProfile`, the case `ceph` of the overwrite race | Ceph is `generic`; `ceph` lacks `MayOverwrite`. | Each fails |

## Changes of the store's tests after `dd7fd986`

| Check | Change | Verdict |
|---|---|---|
| `TestLargeContentWithoutADigestIsConfirmedOnMinIO` | It expected that an object of 6,000 bytes passes although the listing shows another ETag, which was the [leak](bugs/minio-returns-other-object-of-equal-size.md). That case now must fail, and the one that passes has over 16 MiB. The others also run behind a proxy, under the name `TestLargeContentWithoutADigestIsConfirmed`. | Stricter, by its author |
| `TestContentOfAnotherKeyOfEqualSizeIsAFailureBehindAProxy` | The expected failure became an assertion of `TestContentOfAnotherKeyOfEqualSizeIsAFailureOfTheStore`. | Stricter, by its author |

## The check of `--discard-missing-logs` in tests of copies

| Check | Change | Reason |
|---|---|---|
| `maintenancetest.HasMissingLog` | A name for which `recover` asks for the flag must lack its first slot. Before, it had to lack every slot. | The seeded replica has no modification times, so a log without slot 1 equals one that has [lost its old history](bugs/recover-rolls-back-old-gap.md). `TestRecentCreationWithoutItsFirstSlotIsRolledBack` and the seeded `TestLaggingReplicaOfAnIdleRepositoryNeedsTheFlagOnlyForASlotWithoutItsUpload` require that a copy with times needs no flag if it has that slot's upload. The seeds and workload are unchanged. |
| `TestPurgeTellsALinkedForkFromARepositoryThatReusesEarlierSequenceNumbers` | The name is now reused before `recover`. | Its former case is fixed, and is asserted by `TestPurgeTellsALinkedForkFromARepositoryThatFollowsTheRecovery`. |

## The copy of a forbidden merge

| Check | Change | Reason |
|---|---|---|
| `TestCopyOfARejectedMergeGetsItsRejection`, "forbidden deletion" | It required the same 403 after the source had become a tag, which needs no deletion. `TestForbiddenDeletionOfASourceLeavesTheKeyUnused` requires that 403 while the source is a branch, and a verdict of its own for a wider token. | The manual gives a request that failed without a verdict one of its own. The stored first copy that the former case needed was [the bug](bugs/forbidden-keyed-merge-fixes-its-source.md). |

## Changes of the tests of purges after `dd7fd986`

| Check | Change | Verdict |
|---|---|---|
| `TestPruningEndsWhileEveryTinyPackHasUnreachableObjects` | The expected failure became the cases of 16 bytes of `TestPruningEndsWhileEveryNewPackHasUnreachableObjects`, on the same workload, for `gc` and both purges. | Stricter, by its author |
| `TestOldLostSlotOfAnEarlierRepositoryDoesNotBlockThePurgeOfItsName` | The expected failure became an assertion, and the earlier repository has a fork. A new expected failure loses the slot of the deletion. | Stricter, by its author |
| `TestForkOfATransferredRepositoryDoesNotHoldWhatThatHasPruned`, new since then | It became an expected failure, because its fix [hid a true holder](bugs/transferred-repository-blocks-namespace-purge.md) and was undone. | Follows that reversal, by its author |
| That test, and `TestTransferredRepositoryIsNoHolderAfterItsDeletion` | Both expected failures became assertions. The first is now the case "pruned" of `TestTransferredRepositoryAndItsForksDoNotHoldWhatItsRefsHaveReached`, with more forks. | Stricter, by its author |

## The removed rule for trusted branches

All four tests were added with [that rule](bugs/push-misses-change-of-trusted-branches.md), after `dd7fd986`.

| Check | Change | Reason |
|---|---|---|
| `TestWriteObeysDeniedPathsOfTrustedBranchesThatChangeDuringItsUpload` | Three of its eight cases became expected failures. | The rule was undone. |
| `TestPushWithDeniedPathsIsAcceptedAfterSettingsChangeDuringSeveralValidations` | Replaced by `TestWriteWithDeniedPathsUploadsOnceDuringUnrelatedChanges`. | It required the repeated uploads that starved a push. |
| `TestPushThatDependsOnTrustedBranchesIsStoredForTheRulesOfTheLastRelease`, `TestReleaseOfTheSameFormatVerifiesAPushThatWasValidatedAgainForItsDeniedPaths` | Removed. | The field and its verdict no longer exist. |

## Second reading, from `70ae747f` to `5c11f12a`

This reading is model-labelled: a model that wrote none of the changes read every change to an existing test, fixture, limit or checker, including those above.

| Check | Verdict | Change after the reading |
|---|---|---|
| `maintenancetest.HasMissingLog` | **Loosened for every caller.** The former check fails for 17 of the replica's 100 seeds and 3 of the 60 chained incidents, which follows the fix of old gaps. Those seeds no longer ran without the flag. Seeds 7 and 52 no longer noticed an interrupted run that reports a missing log. | It requires a name without slots again. Only the two tests of replicas use the weaker `ListMissingLogs`. With `TEST_LONG`, the 100 seeds also run with original times, where a name with slots may need the flag only if the upload of slot 1 is missing too; and with an interrupted run without the flag. Seeds 7 and 52 fail again without the upload marker. |
| "forbidden deletion" | Follows a fix. A copy after a 403 can now apply if its source has ceased to be a branch, as the manual allows for a request without a verdict. The new test did not check that the first 403 changes nothing. | It checks that. |
| `TestLargeContentWithoutADigestIsConfirmedOnMinIO` | Stricter against the leak. The multipart case had lost MinIO, two ranges and hedging. | They are back. |
| `TestOldLostSlotOfAnEarlierRepositoryDoesNotBlockThePurgeOfItsName` | Stricter, but the former workload without a fork no longer ran. | It is `TestOldLostSlotOfAnEarlierRepositoryWithoutForksLeavesNoRemainder`. |
| `TestPruningEndsWhileEveryNewPackHasUnreachableObjects` | Stricter. It skipped a sweep beside 16 bytes, which passed 150 of 150 runs. | The case runs. |
| The linked fork's expected failure; those on old gaps, lost pins, equal sizes and paused writes | Each former workload is an assertion now. | None |
| Trusted branches; the fork of a transferred repository | They follow undone fixes. Their former workloads remain as expected failures, apart from the three tests of the removed rule. | None |
| `lateWrite`, `newServerWithKeys`, `replaceWithLaggingReplica`, the simulation's rollback, changed signatures | As strict, or stricter | None |

**Without their fixes.** The product changes of 33 commits after `dd7fd986` were reverted one at a time, or mutated in one case. Each made one of its tests fail. The change of `nginx.conf` was not reverted.

**Repetitions.** The tests added after `dd7fd986` passed 20 times with `GOMAXPROCS=2` on a loaded machine, and with the race detector too, except as follows.
With the race detector, the two tests of lagging replicas passed 12 times within the time allowed.
The tests of the shared write rate choose instances without a seed, as the product chooses tickets; five of them passed 300 times.

## Reported slots

| Check | Change | Reason |
|---|---|---|
| `TestRepairOfAnotherNameWithoutALogKeepsTheSourceLinked`, added after `dd7fd986` | The repaired name must stay blocked too, and `recover` instead of `repair` resolves the names at the end. | [A repair that rebuilds nothing resolves nothing](bugs/later-write-resolves-reported-slot.md). Stricter, by its author. |

## Revocations

| Check | Change | Reason |
|---|---|---|
| `TestRevocationLastsItsTTLIfTheStoreClockWasBehind`, added after `dd7fd986` | It is expected to fail after a step of the store's clock. Its other assertions remain. | [Its fix was reverted](bugs/slow-store-clock-shortens-revocation.md). Changed by the author of the revert. |

## Second reading, from `5c11f12a` to `5d946508`

This reading is model-labelled: another model, which wrote none of the changes, read those to existing tests and fixtures, including `5c11f12a` and the edits of the previous reading.

| Check | Verdict | Change after the reading |
|---|---|---|
| `TestRepairOfAnotherNameWithoutALogKeepsTheSourceLinked` | Follows a fix, but **lost its subject**: since the repaired name stays blocked, the source's link no longer has to move to the fork. The tests of repairs and links passed without that move. | `TestRepairThatRebuildsAnotherNameKeepsTheSourceLinked` has the former assertion, and fails without the move. |
| The two expected failures of transferred repositories | Assertions now, but on other workloads: no live fork kept the pruned branch, and a push preceded the deletion. | Both former workloads are assertions too. |
| `TestSubscriptionThatBeginsWhileTheStoreClockIsAheadCoversLaterSlots` | An assertion now, but with an earlier slot, and an hour before the sweep. | The former workload is an assertion too. |
| The expected failures of a first copy's collector and of a subject at its rate | Stricter: a step of 5 hours instead of 2, and 125 of 125 writes instead of 25 of 30. Each has a new expected failure for what remains. | None |
| Trusted branches; the TTL of a revocation | They follow undone fixes, on their former workloads. Each expected failure accepts only the known symptom. | None |
| `RecoverUntilCrash`, `HasMissingLog`, the modes of replicas, stalled responses, and the restored cases | As strict, or stricter | None |

**Repetitions.** The tests added after `5c11f12a` passed 10 times with `GOMAXPROCS=2` on a loaded machine, and 10 times with the race detector too.

## Format 4

| Check | Change | Reason |
|---|---|---|
| The five tests of a fleet with 0.4.0 (`TestReleaseOfTheSameFormat…`, `TestLifecycleIsSharedWithTheReleaseOfTheSameFormat`) | Removed. The tests of the upgrade from 0.3.0, which require refusals without a loss or deletion, now also run with 0.4.0 and 0.5.0. | No earlier release shares the format. |
| `TestExactRefQuotaIsStoredForTheRulesOfTheLastRelease`, `TestCheckedTagIsStoredForTheRulesOfTheLastRelease` | They require the same verdicts, and that the slot has the uploaded push, as `TestExactRefQuotaCountsEveryRef` and `TestCheckedTagDoesNotDependOnMerges`. | The forms for 0.4.0 are no longer written. |
| `TestQuotaInTheKeyOfAPackIsVerifiedByTheRulesOfTheLastRelease` | Its cases have version 3, and a new one requires the strict rule in version 4 (`…ByTheRulesOfItsVersion`). | Stricter |
| `TestSourceThatIsWithdrawnWhileTheTargetIsUnavailableIsNotMerged`, an expected failure | `TestWithdrawalThatCannotStopAMergeIsAcknowledgedOnlyByACopyThatDoes` asserts it for a branch, a repository, `delete_sources` and a copy that fails its guard. A second, model-labelled reading added the last two, which failed, and lets the instance read the packs that the fork shares. | Such a withdrawal is no longer acknowledged. |

A second, model-labelled reading found the first row justified, and the others as strict or stricter. No check covered the [rollback](format-4.md) to a release of version 3, which failed.
`TestPreviousReleaseServesABackupFromBeforeTheUpgrade` now runs it with each release.

## Promotions

| Check | Change | Reason |
|---|---|---|
| `TestUnoptimizedBytesStayBoundedAboveTheSpeedOfARepack`, an expected failure | `TestPromotionsKeepUpWithPushesAboveTheSpeedOfARepack` has the same push size, push rate and speed of a repack, four times the pushes, 8 instances and a segment of 1 MiB. It bounds the unpromoted updates during the load, and the unoptimized bytes after it. | The unoptimized bytes of a busy repository now grow by design. The former workload, 7 MiB, is below one segment of the default size, and still falls behind. |
| `TestMergesStayWithinObjectLimit` | Eight packs above one segment now form a backlog of two groups. Seven still form the former repack. | Follows the new rule; no group exceeds the limit in either case |
| `TestWinnerOwnsOnlyOverdueMerges`, `TestPlannedMergesNeverConflict` | They use the functions that replaced `getOwner`. The second draws up to 40 pushes per slot instead of 12. | Each group has its own owner |

A second, model-labelled reading found the last two rows as strict. The first is weaker by design: it no longer bounds the unoptimized bytes during the load,
and it drops the control run with a fast repack. Its bounds on the unpromoted updates and on the bytes after the load are new, and caught a slower order of jobs.

## `recover` without modification times

These follow [that design](recovery-without-times.md).

| Check | Change |
|---|---|
| `TestLaggingReplicaIsWholeAfterAnInterruptedRecovery`, `TestLaggingReplicaOfAnIdleRepositoryNeedsTheFlagOnlyForASlotWithoutItsUpload` | Replaced by `TestRecoveryKeepsEverythingThatARandomCopyCanRestore`, which has their checks and compares the result with the history. The flag is now allowed for every log that lacks a slot, and for no other. |
| `maintenancetest.HasMissingLog` and `ListMissingLogs` | Replaced by `LacksSlots`, which does not require that the first slot is the missing one. `TestReceiptOfASlotThatAReplicaLostCoversNoNewSlot` and `TestGapBeforeAResetIsNoWholeLog` pass the flag. |
| `TestLagAtTheEndOfALogIsRecovered`, `TestRecentGapIsRolledBack`, `TestRecentCreationWithoutItsFirstSlotIsRolledBack`, `TestCopyThatLagsBehindTheRepackOfAnIdleRepositoryIsRecovered` | Renamed to `…OnlyOnRequest`. They require no change without the flag, and the former result with it. The last also has the workloads of two expected failures. |
| `TestOldUploadOfTheOnlyMissingSlotIsKeptInACopyWithoutTimes`, an expected failure | Now a case of `TestOldUploadOfTheOnlyMissingSlotIsKept` |
| `TestRecentGapAfterARestoredSlotIsRolledBack`, the copy method `rclone`, `TestOriginalTimeIsThatOfRcloneOrElseTheListedOne` | Deleted with the code that read those times |
| Four tests of a lagging source beside a fork without a log | The copy also lacks the uploads that would prove the source's missing slots, so that the source is still recovered while the fork is reported |
| `TestAdviceForSeveralOldMissingSlotsResolvesTheName` | The flag suffices, without a larger `--max-lag` |
| `TestUploadFromBeyondTheEndOfARestoredLogIsCollected`, `TestPurgeCollectsTheNamesWhoseLogsABackupLacks` | They delete `lost/` before the former assertions. The second requires the purge to fail until then. |

A second reading, which is model-labelled, compared the changes of the seeded tests, and of the tests of missing logs, missing slots and unknown forks:

| Check | Verdict | Remedy |
|---|---|---|
| The two seeded tests | Stricter on the result, but **two conditions were lost**: no first run had the flag, although the manual leads to that, and a run with the flag always had a `MaxLag` of 100 months. | `TestFirstRecoveryWithTheFlagKeepsEverythingThatARandomCopyCanRestore`. Every history of under a day now uses the default `MaxLag`. Neither showed a loss. |
| The tests that required recovery without the flag, and the expected failure of a copy without times that lags behind a repack | Weaker by design: more copies need the flag, as the changelog says. That known issue was not fixed, but is now the rule. Each asserts the former result with the flag. | None |
| The tests of rclone's times | Rightly deleted, since their code is gone. The copy method without times remains, and some tests that had skipped it now run it. | None |
| The lagging source beside a fork without a log | The same assertions on a smaller copy. With the former copy, the source itself is now reported. | None |

## The benchmark's time table and branch lifetimes

| Check | Change | Reason |
|---|---|---|
| `TestBreakdownMatchesEachPushWithTheUploadOfItsInstance` | `TestStagesAndKeyTrafficAreAveragedAndCounted` asserts the same two tables, and `TestPhasesAndSharesDivideTheLatencyOfAPush` the matching. | A push's log line names its upload, so nothing is matched by time |
| `TestStoredBytesIncludeEveryRootAndShard` | The same keys and result, in a store instead of a directory | The size is now listed |
| The checks of `mixed` | An event may delete an expiring branch. A fetch may miss a branch, and a merge may be refused, once that branch's lifetime has passed. With `--branch-lifetime 0s` they are as before. | Branches now end; listings check that none ends early |

A second, model-labelled reading found the first two rows as strict. The third is weaker by design, and only for a branch whose lifetime has passed.

## Removal of Git LFS objects, transfers and denied paths

These follow [that removal](lfs-removal.md), [the records of transfers](transfer-records.md) and [trusted branches](trusted-branches.md). A second, model-labelled reading found each as strict as before, or required by the new behavior.
The check of two renames no longer fails if one holder is named twice, which hides no holder.

| Check | Change |
|---|---|
| Four expected failures on transfers, and two on denied paths | They assert the correct result, on the same histories |
| `TestPurgeRemovesAnLFSObjectThatNoRefReaches`, an expected failure, and `TestPurgeOfAPointerReportsItsLFSObject` | Replaced by `TestPurgeRemovesOnlyTheLFSObjectThatNoRefReaches`, which requires the removal for each of three selectors |
| `TestPurgeOfAllUnreachableObjectsReportsAnLFSObjectThatNoRefReaches`, `TestPurgeFailsForAnLFSObjectThatNoRefReaches` | Only `gc` still keeps such objects. `TestPurgeThatKeepsLFSObjectsReportsOneThatNoRefReaches` has the first one's assertions, and `TestSummaryNamesWhatAPurgeHasNotRemoved` the output. |
| `TestManualRemovesOnlyTheLFSFileThatNoRefReaches` | The manual's copy is gone. `TestPurgeRemovesOnlyTheLFSFileThatNoRefReaches` purges the same history, and requires the same files. |
| `TestPurgeOfADeletedRepositoryReportsTheForksThatKeepItsLFSObjects` | The purge of the old name now names three holders of the unreachable object, instead of none |
| `TestForkIsAHolderAfterARepositoryWasRenamedTwiceAndCollected` | Both former names may report the one true holder, because the record of the transfer outlasts its pins |
| `TestErasureRemovesTheRefNamesThatAPurgedForkHasCopied` | It requires the name of the other log and no command, instead of the command |

## The interval of syncs and the baseline

| Check | Change | Reason |
|---|---|---|
| `TestReadersOfAThrottledLogShareRoundsAndAPushDoesNotWait` | Replaced by `TestRepeatedThrottlingSpacesTheSyncsOfAnUnpacedLog` and `TestPacedLogGetsTwoFreshSyncsPerSlotAtAnyRequestRate`, which also check freshness | [A push now waits too](syncs-per-slot.md), for 2 R at most |
| `end_of_onset.txt` | The slot numbers are 8 lower | The onset has 24 slots |
| The mutation `invariant 5 read joins a probe in flight` | The call has one argument fewer | `canDeferSync` is gone |
| Every case of `commitload` | A push also lists its [baseline](baseline-listing.md). No limit changed. | The server does that |

A second, model-labelled reading found the last three rows as strict. The first is weaker by design: nothing requires any more that a push expedites a sync, and the bound of 2 R has no test.
Its checks of freshness and of the number of reads are new.

## The store client and the fault proxy

| Check | Change | Reason |
|---|---|---|
| `TestProbeCost` | Three listings instead of two, in the same four round trips | The probe lists with a delimiter |
| `TestS3LatencyHasAMedianPerKindOfRequest` | Replaced by `TestS3LatencyHasTheMeasuredMediansAndTails`, which has the same tolerance and also checks the mean | The distribution follows published measurements |
| `TestThrottleHasAQuotaPerPrefixAndDirection` | It calls `chargeRequest`, with the same expectations | That replaced `getQuota` |

A second, model-labelled reading found all three as strict. The new distribution has faster writes and listings, so times with `--store-latency s3` are not comparable with earlier ones.

A second, model-labelled reading found all three as strict. The median PUT of `--store-latency s3` fell from 70 to 40 ms and its LIST from 50 to 24 ms, so figures from before that change are not comparable.

## The upload index

These follow [that index](upload-index.md) and [the omission of resent objects](resent-objects.md). The verdicts are model-labelled, from a second reading of the differences.

| Check | Change | Verdict |
|---|---|---|
| `TestPreferringListEqualsAListOfTheOtherPacksWithAPrefix` | A list now repeats a preferred pack among the live ones. `TestPreferringListEqualsAListOfTheLivePacksWithAPrefix` requires that, and also checks indexed uploads and each location. `TestSharedFilterRunsMatchThePrivateTable` follows. | Stricter |
| `TestRecentPacksAreThoseOfTheRefBetweenTheFloorAndTheState` | It finds a ref's uploads by commit instead of by name, within the same floors and ages, and also requires that a rejected push is absent | As strict |
| `TestLogWithManyPacksWritesAndReadsFewCheckpoints` | It counts the applied slots directly, because pushes without a filter are no longer remembered | As strict |
| `TestPlanRound` | It passes whether the repository is quiet, instead of 64 or 65 packs. That threshold has moved to `packlist`. | It lost the threshold, which `TestListIsQuietUpTo64LivePacks` now pins |
| `TestRandomLayoutsOfABusyRepositoryMatchGit` | The pushes that warm an index create new ref names | The former workload was wrong: a slow push that recreates a deleted ref may be [refused as late](../docs/guarantees.md#late-writes). The packs and comparisons are the same. |
| `TestTokenLimitsThePackSize` (unlisted) | It expects the size of the new objects in the message | As strict, but the refusal now follows the whole transfer |
| `TestShallowCloneSendsOnlyNewObjectsAfterTheDefaultBranchHasMoved` (unlisted) | A short rewind keeps the base. A longer one has the former expectation. | Stricter |
| `TestFormerHeadsSurviveRenamesUntilARewind` (unlisted) | It compares the set of `.have` lines, because a rename also stores the values as older heads | It lost their order, which git ignores, and any bound on repetitions. It now allows at most twice as many lines as values. |

## Slots that need no ref block

These follow [ref-deletions](ref-deletions.md). A second, model-labelled reading found them as strict.

| Check | Change |
|---|---|
| `TestRecordThatNeedsABlockIsAppliedBeforeSyncReturns`, `TestSyncEndsIfItsRefTableIsLostAndItsLastSlotIsReplaced`, and the five tests of `repolog/skipped_verdict_test.go` | Each needs a slot that cannot be applied without a block. That slot is now stored without ref lookups, as versions 1-3 did. Every assertion is unchanged. |

## The independent recorder

Format 4 outdates [one reproduction script](#the-keys-of-merge-calls-in-the-log), and one check of [that recorder](independent-promise-check.md#storage-format-4-model-labelled). This entry is model-labelled.

| Check | Reason | Covered by |
|---|---|---|
| "L2 uploaded object was not served", after `purge --all-unreachable` | The recorder commits no pointers, so that purge now [removes its Git LFS objects](lfs-removal.md). The check still holds without such a purge. | `TestPurgeRemovesOnlyTheLFSObjectThatNoRefReaches` |

## The test of deletions in the mixed workload

`TestMixedWorkloadDeletesBranchesAndFetchesOldOnes` runs for 15 s instead of 5, with the same assertions. With the race detector and a load average of 370, it
reported no deletion by a push; by reading, no temporary branch had finished a lifetime before the end.
A second, model-labelled reading found it as strict: the rates and the lifetime are unchanged, the assertions need only one event of each kind, and the workload's own checks cover three times the events.

## Other second readings

| Change | Finding | Now |
|---|---|---|
| `!race` on `TestPruningEndsIfTheLogScanOutlastsTheGracePeriod` | **Loosened:** the race detector never saw its concurrent scan, collection and pushes | It runs there with a twentieth of the pushes and of the grace period, and the same assertions |
| The credential helper in `TestNegotiationFindsTheUnadvertisedBaseOfAShallowClone` | Needed by the newest git. But it ignored the exit code, had no control, and no longer covered a token in the URL. The guide still used such a URL. | It has all three. The guide has a helper, and its test requires an `ACK`. |
| `Create.RemovedLFSObjects` | Right for a rename, a restore and a backup. The list had a bound, and `release` did not add to it. | See [the removal of Git LFS objects](lfs-removal.md#the-list-of-removed-objects-has-no-bound) |
| `commitload`, "300 at once" on `generic` | **The test was wrong.** One seed costs 22.0 ± 0.9 over 40 seeds, and 22.0 ± 0.7 in 0.5.0, so nothing regressed. The limit of 23 was only 1.5 standard deviations above a pool of 2, where the rule is 4. The costly seeds are the slow ones, whose pushers poll longer. | The same limit on a pool of 14, which includes the former seeds. This change has had no second reading. |
| Simulation: the age of a change that refuses a late write | See [the delayed sample](bugs/delayed-first-clock-sample.md) | Stricter for pushes; wider for other writes only at an instance without a prompt reply. This change has had no second reading. |

## The keys of merge calls in the log

This reading is model-labelled, and covers the [table of that change](merge-keys.md#checks-that-changed).

| Change | Finding | Now |
|---|---|---|
| The script `landing/abandoned_merge_lands_replaced_commit` | Outdated: it waits for a second key under `derived/`. A copy that waits for one passes, with the request stored and `main` unchanged at the pause and at the kill. It fails without `checkWithdrawal`. | `TestReplacedSourceIsNotMergedAfterItsReplacement` |
| Four tests that let the store overwrite a first copy | **Loosened:** none of their replacements overwrote the key that now holds an answer | `TestAnswerInAnOverwrittenSlotIsNotReturned`, which fails if a copy does not confirm the slot |
| `TestUnrelatedLFSObjectOfAForkCostsNoWalkOfTheTree` has no key | Needed: a copy no longer resolves its sources, so the measured call would do nothing. With the walk restored it allocates 7.0 MB, against a limit of 2.2. The failure at 22.5 MB was no cost of keys: the test ran in parallel, and measures the whole process. | |
| `TestQueuedMergeOfAPurgedBranchIsRejected` purges at the check of the credential | As strict: the purge still falls between the resolution and the batch, and the assertions are the same | |
| The fixture writer no longer requires `first-merge/` | Needed, but **loosened:** it wrote nothing in its place | It writes a revert, and requires a `merge_answer` |

## Exclusive periods

[Their entry](exclusive-periods.md#second-reading) has the verdicts on three replaced checks, one of which was weaker. They outdate none of the 31 reproduction scripts of the log, repair and the stores that were run.

## Repair's random logs with keyed merges

This reading is model-labelled. `1c8abd9f` added expiries of keys to `TestRepairOfRandomLogsWithKeyedMergesAgreesWithTheOriginalSlots`, and raised its seeds from 600 to 750.

| Finding | Now |
|---|---|
| The assertions are the same, and the long run has as many keyed operations. The default run of 400 seeds has a fifth fewer. The former generator still passes its 600 seeds. | |
| Neither form failed without `sharesRequestKey`, nor the new one without `dropsUnobservedKeys`. | `TestRepairReportsAKeyedMergeThatItsKeyMayHaveRejected` fails without either. |
| **A fault:** 3 of 15,000 seeds failed, and 5 of 15,000 with the former generator, all without digests. A lost slot had accepted a `MergeAnswer` and rejected a merge with its key. The repair chose the other order, and reported no ambiguity. | Such an answer is a possible cause of a rejection in any rebuilt order, as a refusal is. That test has the three seeds. 30,000 seeds pass, and 15,000 with the former generator. |

## The reproduction scripts on `d94fe245`

339 of 345 passed. `hangs/minio_partial_slot`, `retries/resent_push_reverts_rollback` and `losses/merge_lands_source_of_killed_withdrawal` failed as expected. One is the outdated script above, and `lifecycle/paused_purge_destroys_later_deletion` exceeded the runner's timeout.
The set-up of `liveness/haproxy_fetch_waits_for_paused_instance` timed out in 2 of 5 runs, and in 1 of 4 on `5930b0b7`; the other runs passed.
