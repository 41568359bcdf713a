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
