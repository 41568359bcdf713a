# `verify` called a restored fork with a fork damaged

**Found by.** The tester of backups and upgrades (a model).

**How it showed.** It exited with 5 and advised `packlog gc`, which had run.

**Cause.** It counted the packs that the fork retained only for its own fork's pin.

**Fix.** That of [the deleted fork](deleted-fork-keeps-pin-problem.md): the source keeps retained packs, so they are no problem once there is a
replacement pin.

**Test.** `TestConcurrentRecoveriesOfAForkSucceedAndLeaveNoPin` verifies such a fork.

**Notes.** That check was written after the fix; only the script was seen to fail.
