# A deepening after `--shallow-since` or `--shallow-exclude` fails in the client (open)

- **Found by** the review of the data path (a model).
- **Symptom.** `error in object: unshallow`. The server of C git causes the same failure.
- **Cause.** A merge with one excluded parent becomes shallow, so the pack omits its other parents too. The boundary commits behind those are still
  announced. The client records them without having them, and fails when a later response unshallows one.
- **Attempt, undone.** Announcing only the boundary commits that the tips reach. In 9 random histories of the comparison with C git, clients then differed from git's: in the one that was traced,
  a client that already had such a commit did not make it shallow. In protocol v0 the boundary is sent before the `have` lines, so the server cannot tell the two kinds of client apart.
  Nor can it leave such a commit shallow later, since `--unshallow` would then be incomplete.
- **Workaround.** `git prune` removes the entries from the client.
- **Test.** `TestUnshallowAfterExclusionOfOneMergeParent`, expected to fail. It also checks the workaround.
- **Second attempt, undone.** The same change, with those lines removed from git's side of the comparison. No deepening failed in 4,000 random commands, where 79 of 5,760 had.
  But the seventh tester of changes (a model) showed what the absent commit's entry is for: when its branch is merged again, it ends a plain `git fetch`, which otherwise downloads the whole history.
- **Third attempt, not kept.** Announcing those commits and also sending them, with their trees. No deepening failed in 768 random commands. But 41 gave the client objects that git's server omits,
  2 of them also refs, and one exceeded the bound on bytes.
