# A configured policy kept the snapshots with a purged secret

**Found by** an independent model test of the operator's tools.

**How it showed.** With `keep-within` or `keep-daily` in the shared config file, the manual's `backup prune --keep-last 1` exited with 0, and removed no snapshot. The secret could still be restored.

**Cause.** The policy is the union of three flags, and each came from the command line or the configuration by itself.

**Fix.** `--keep-last 1` without another such flag replaces the configured policy. The latest snapshot is always kept, so that flag has no other meaning.
Any other command line still adds to the configured policy, which is now printed.

**Rejected.** Letting every flag replace it would delete the daily snapshots of a schedule that has part of its policy in each place.

**Cost.** None.

**Test.** `TestOnlyASoleKeepLastOfOneReplacesTheConfiguredPolicy`.
