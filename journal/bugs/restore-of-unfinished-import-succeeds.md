# The restore of an unfinished import exited with 0

**Found by** an independent model test of the operator's tools.

**How it showed.** `backup list NAME` showed a first import that was unfinished as `active`. `backup restore NAME` exited with 0, and took the target's name, but clones got 404.

**Cause.** Both tested only whether the state has a repository, and the restore copied the flag that hides it.

**Fix.** The restore exits with 3, as a fork does. The index records the flag, and the list prints `importing`; an entry that release 0.4.0 wrote still shows `active`. A restore of the whole bucket keeps the import, which can be continued.

**Cost.** None.

**Test.** `TestUnfinishedImportIsNoRepositoryOfASnapshot`.
