# A write changes a denied path after the default branch was replaced or rewound during its upload

**Fixed** in format 4, by [naming the trusted branches](../trusted-branches.md). The rest of this entry describes format 3.

**Found by** an independent model test of the core. A second one found the case of the implicit default branch, and the failures of the attempt.

**Symptom.** A token with `--deny-path` moves a protected branch to `main`, which has another workflow. During its upload an administrator makes that branch the default, or rolls `main` back, and then reads the old workflow. The push commits afterwards. A merge misses only the rollback.
Likewise, a push moves `main` to the workflow of a protected branch, while the deletion of the implicit default branch `trunk` makes `main` the default. Release 0.4.0 has the same race.

**Cause.** The [trusted branches are confirmed](denied-path-changes-with-default-branch.md) before the upload, and the log knows nothing of that dependency.

**Failed attempt: a rule of the log.** Such a push got a field `DependsOnTrustedBranches` (CBOR key 21). The log answered `revalidate` if the settings had changed or the default branch was rewound since the validation.
A slot stored the rejected push with its first update twice, so that [`verify` of 0.4.0](release-reports-new-verdicts-as-damage.md) rejected it too. That closed the race for an explicit default branch, passed its tests, and failed in four ways on real instances:

| Failure | Cause |
|---|---|
| A push of a new branch with 6 MiB, whose upload took 3 s, never committed while a setting changed or `main` was amended every 2 s. It uploaded its pack 16 times in 50 s. | Every new ref had the field, any change counted, and each validation is followed by a new upload. |
| After a rolling upgrade, `verify` and `repair` reported damage for good. | 0.4.0 accepted such an upload without the field, but stored only the pack's key, from which the new build decoded the field again. |
| `repair` could not rebuild that slot once it was lost, and offered only to drop the push. 0.4.0 rebuilt it. | It decided the upload by the new rule. |
| `repair` called such a push ambiguous beside the deletion of an unrelated branch. | An upload does not tell which branch was the default, so every discarding update counted as a possible cause. |

It also missed the implicit default branch, since a move of `HEAD` to a branch with the same commit is neither a setting nor a rewind. The rule and the field were removed before any release stored them.

The same attempt made the default branch a required ref of such a merge. That was removed too: a forced update of `main` made a harmless merge into another branch upload again. The merge then reserved `main`, which delayed pushes to it by 4 s.
By reading, `repair` also counts every update of a required ref as a possible cause of a rejection.

**Narrowed.** The race also covered a push's wait for a merge's reservation, which can exceed a minute. If the trusted branches have changed during that wait, the push is now validated once more before its upload. It neither waits nor uploads twice.

**Wrong guess.** That 0.4.0 drops an unknown field when it decides an upload. It ignores it, and with `--manifest-in-key` its slot keeps it.

**Not built.** `DependsOnSettings`, which release 0.4.0 knows. It counts from the observed slot, so any change of a setting would refuse a valid push as stale, and it misses a rewind. An update of the default branch to its own value, which each of its fast-forwards would defeat.
A correct rule would name the branches and commits that the validation trusted, keep the stored pack across a second validation, and need a format version that 0.4.0 refuses.

**Test.** `TestWriteObeysDeniedPathsOfTrustedBranchesThatChangeDuringItsUpload` is expected to fail in three cases, and so is `TestPushObeysDeniedPathsOfABranchThatBecomesTheImplicitDefaultDuringItsUpload`.
`TestWriteWithDeniedPathsUploadsOnceDuringUnrelatedChanges` fails with the attempt. `TestPushObeysDeniedPathsOfTrustedBranchesThatChangeDuringItsWaitForAReservation` covers the wait.

**Cost.** One more validation for a push with denied paths, if the settings change or the default branch is rewound while it waits for a reservation.
