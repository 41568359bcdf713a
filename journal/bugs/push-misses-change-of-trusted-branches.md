# A push changed a denied path after the default branch had been replaced or rewound

**Found by** an independent model test of the core.

**Symptom.** A token with `--deny-path` moved a protected branch to `main`, which had another workflow. During its upload an administrator made that branch the default, or rolled `main` back, and then read the old workflow. The push committed afterwards. A merge missed only the rollback.

**Cause.** The [trusted branches were confirmed](denied-path-changes-with-default-branch.md) before the upload, and the log knew nothing of that dependency.

**Fix.** Such a push has the field `DependsOnTrustedBranches`. The log answers `revalidate` if the settings have changed or the default branch was rewound since its validation, and the push is checked again. A merge requires the default branch as it does a source, so only fast-forwards pass.
A slot stores the rejected push with its first update twice, so that [`verify` of 0.4.0](release-reports-new-verdicts-as-damage.md) rejects it too.

**Rejected.** `DependsOnSettings`, which release 0.4.0 knows. It counts from the observed slot, so any change of a setting would refuse a valid push as stale, and it misses a rewind. An update of the default branch to its own value, which each of its fast-forwards would defeat.

**Wrong guesses.** That a second change during the validation could refuse a valid push: the confirmation reads only one fresh state, and the log finds the rest. That a rewind in the same slot counted. A writer decides on a state without a hash, which keeps no history of the default branch. It now has a placeholder hash if one of its uploads has the field.

**Limit.** An instance of release 0.4.0 drops the field if it decides the upload, and accepts it as before.

**Test.** `TestWriteObeysDeniedPathsOfTrustedBranchesThatChangeDuringItsUpload`, `TestPushWithDeniedPathsIsAcceptedAfterSettingsChangeDuringSeveralValidations`, `TestPushThatDependsOnTrustedBranchesIsStoredForTheRulesOfTheLastRelease`,
and `TestReleaseOfTheSameFormatVerifiesAPushThatWasValidatedAgainForItsDeniedPaths` with that release's binary.

**Cost.** No store request without such a change, and one more attempt after each. A push of such a token that does more than add new commits to a branch loses the compact form in its slot.
