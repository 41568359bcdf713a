# A token with denied paths made someone else's branch the default

**Found by** an independent model test of the core, by reading, and then shown by a test.

**Symptom.** A repository had branches, but no default one. A token with `--deny-path` pushed or merged into a branch with an unmerged workflow, even without changing it. That branch became the default.

**Cause.** A push chooses the default branch among those that it updates. The check compared the update with the branch's old value, which nobody had trusted.

**Fix.** A write of such a token that updates an existing branch is stored as limited to some refs, so it chooses no default branch, in release 0.4.0 too. A branch that the token creates is checked whole, and may still become the default.

**Rejected.** Checking the update as a creation, which would refuse every push to such a branch.

**Test.** `TestTokenWithDeniedPathsMakesNoExistingBranchTheDefault`.

**Cost.** Such a repository has no default branch until another push or a setting chooses one.
