# A push that only deleted an absent ref created a repository

**Found by** a tester (a model), who read the code.

**How it showed.** `git push URL :refs/heads/topic` to a deleted repository created an empty one, and the restore through the API then got 409. A mistyped name got a repository too.

**Cause.** Git sends that deletion with two zero IDs, which match an absent ref, and every accepted push creates its repository.

**Fix.** Validation rejects a push that only deletes refs if the name is free, as it does for the API. The decision rules do not change: a deletion of the repository after that check makes the log ask for another validation.

**Test.** `TestDeletionOfAnAbsentRefCreatesNoRepository`.

**Cost.** That push now fails with `repository does not exist`. In an existing repository it still succeeds.
