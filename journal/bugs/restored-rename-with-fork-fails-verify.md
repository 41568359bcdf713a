# After a restore, `verify` reported an intact renamed repository as damaged

**Found by.** A tester of the fixes (a model).

**How it showed.** A backup lacked the log of its former name, and it had a fork. Once that name held a repository again, `verify` reported a missing
pin.

**Cause.** `verify` accepted retained packs without a pin only while the name was free.

**Fix.** It also accepts them if the link shows that `gc` has completed the repository.

**Test.** `TestRenamedRepositoryWithAForkStaysIntactWhenItsLostNameIsReused`.
