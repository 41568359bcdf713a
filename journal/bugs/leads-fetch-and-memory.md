# Leads on fetches, hangs and memory

## Differences from C git

A model ran each of 8,640 commands on two copies of one client, against packlog and `git http-backend`, on 240 random histories with skewed times and repacks:
5,760 by git, and 720 each by libgit2, go-git, dulwich and isomorphic-git. No client's commits or shallow list differed, and no command failed on only one server. The classes are model-labelled.

| Commands | Difference | Verdict |
|---:|---|---|
| 143 | Both refuse an empty shallow selection | No bug |
| 120 | A fetch corrupts a shallow clone of go-git or dulwich, with both servers | The libraries' bugs, [mostly avoided](library-corrupts-shallow-clone.md) |
| 79 | Both fail with `error in object: unshallow` | [Open](unshallow-of-unsent-commit.md) |
| 68 | Objects of a partial clone with `tree:N` or `blob:limit` | Optional: `git fsck` accepts both, and git fetches them on demand |
| 46 | Above 1.2 times git's bytes | [Fixed](shallow-clone-exceeds-size-bound.md), except 3 with `tree:2`, which were not rerun after [the fix of a likely cause](delta-base-below-tree-filter.md) |
| 2 | libgit2 lacks a tag of a tree that it already had | Optional: git resent the tree, and `include-tag` followed it |

One of 2,400 later shallow commands had 1.43 times git's 7 KB: a `--shallow-exclude` fetch with skewed times resent five commits. That was not reproduced; [another shallow case](shallow-fetch-misses-delta-base.md) is open.

## Others

| Lead | Evidence |
|---|---|
| `retryAfterPruning` keeps pruned `Unshallow` commits | Fixed earlier: `TestShallowFetchSurvivesPurgeOfAnotherBranch` |
| A delta base is held whole | 20 concurrent thin pushes, and then fetches, on a blob of 100 MiB and on a tree of 14 MiB peaked at 207 of 256 MiB |
| `Reserve` grants less than was asked | Only between a third and a half of the limit, and one such request runs at a time. Two pushes of 290,000 objects peaked at 181 of 512 MiB |
| `TryResize` overtakes waiters; `buildPack` waits with a permit | Fixed earlier: `TestResizeDoesNotTakeCapacityOfWaiter`, `TestNoLeaseStarvesUnderContinuousLoad` |
| An STS error after `ExpiredToken` | Fixed earlier: `TestOnlyFailedRenewalOfCredentialsIsTransient` |
| `addGenerations` is quadratic | By reading: a finished commit is skipped, so each list of parents is scanned three times |
| Unbounded retries in `submitOnce` and its callers | By reading: each round takes the context, and repeats only after an expiry or a `Revalidate` verdict. A bound would refuse a push for contention |
| `listCandidateObjects` | Only `packlog gc` purges, and it has no `--memory-limit` |
| Panics | Requests, collections and the workers that parse packs recover. `repolog`'s tasks [do not, by design](prefetch-panic-ends-instance.md). No trigger is known |
