# A push names the branches that its check of denied paths has trusted

## Problem

A token with `--deny-path` may take a change of such a path from the default branch. The check ran before the upload, so a rollback during the upload went unnoticed:
with an upload of 1 s, the rolled-back workflow reached a protected branch. [A first rule in the log](bugs/push-misses-change-of-trusted-branches.md) was undone after four regressions.

## Options

| Rule of the log | A push during a fast-forward of `main` | During an amendment of its tip | During an unrelated setting |
|---|---|---|---|
| The default branch is a required ref | Loses every race against a busy branch | Loses | Commits |
| No rewind and no setting since the validation (the first attempt) | Commits | Uploads its pack again: 16 times in 50 s, and never committed | The same |
| The same, but keep the pack | Commits | One more manifest for each amendment, without a bound | The same |
| **Name the trusted commit, and let a rewind name what it keeps** | Commits | Commits with one upload | Commits with one upload |

The first and third rows are reasoned, not built.

## Design

The state machine cannot walk history. But it has the last 1,024 values of the default branch, each an ancestor of the next.

- A push with denied paths carries `TrustedBranches`: the default branch's name, the newest of those values whose history it trusted, and which of its refs were protected.
  For a merge base that was never such a value, it names the last former value that reaches it, or else the tip.
- A rewind of the default branch carries `KeptHead`, the newest former value among the stored commits on which it builds. That needs no read. The state keeps the values through it, and used to drop them all.
- The log answers `revalidate` if the name differs, a rewind has dropped the commit, or a pushed ref has become protected. A push that took a change from a protected branch does so after any change of the settings.
- The pusher validates again, and uploads only a manifest that names its stored pack. If collection has deleted that, the floor gives `fenced`, as for an expired upload.
- A merge checks the paths itself, so it passes the same facts, and builds a new attempt when they no longer hold. It no longer depends on every setting.
- `repair` counts only the changes that can revoke those facts as causes of a rejection, so the deletion of another branch makes nothing ambiguous.

The check now tries the merge bases before the tip of a trusted branch. The result is the same, but the commit that it names is older, and survives more rewinds.

## Cost

| Push | Requests | Bytes in its manifest |
|---|---|---|
| Without denied paths | unchanged | none; 21 for a rewind of the default branch |
| With denied paths, on top of its own branch | unchanged | none |
| With denied paths: a new ref, stored commits, or a change from a trusted branch | unchanged; one manifest and one slot more after a relevant change | about 45 |

## Wrong guess

The fresh read before the upload looked redundant. Without it, a push on a cached state missed a merge's lease, and uploaded a pack that was bound to be rejected. It stays.

## Limits

- A fast-forward revokes nothing, also if it reverts the change: the earlier version stays in the history that the token may use.
- A push is validated again for each rewind that discards its trusted commit, or that builds on no former value. Rewinds of one branch are serial, and each takes more round trips than such a repetition.
- A push of several refs keeps no former value.

A model-labelled review ran 768 pushes and merges in virtual time, at 30 ms per request, beside an uninterrupted writer of `main` that discarded one to three commits in three of eight updates.
A quarter of the writes resent 1.2 MiB, and a third of the runs had collections. None took a version that `main` had lost, and none was refused in the runs in which `main` kept its denied path.
The slowest push took 2.0 s in those runs, and 7 s if every update of `main` also created a tag, and so kept no former value.

## Tests

`TestWriteObeysDeniedPathsOfTrustedBranchesThatChangeDuringItsUpload` and `TestPushObeysDeniedPathsOfABranchThatBecomesTheImplicitDefaultDuringItsUpload` were expected failures.
`TestWriteWithDeniedPathsUploadsOnceDuringUnrelatedChanges`, which the first attempt failed, is unchanged. `limits_revalidation_test.go` pins the uploads, `TestCommitDoesNotBuildOnADeniedChangeThatIsRolledBackDuringItsUpload` covers the API,
and `TestTrustedCommitHoldsOnlyWhileTheDefaultBranchReachesIt` compares the rule with a model of the history.
