# Leads in the log

| Lead | Finding |
|---|---|
| `submitOnce` retries without a bound | By the code, each attempt needs a whole window of new slots, doubles the window, and ends with the request's context. A bound would refuse a push for contention. |
| Restored manifests of Git LFS uploads and prunings | [Checked without a clock](restore-commits-missing-repack.md) |
| A restored upload of a push that a lost slot had rejected | Only its timestamp keeps it out. If it is adopted, its anchor, pack and preconditions hold in the restored log. |
| `repair` refuses a lost `unpin` whose announcement was collected | No longer: `TestRepairReplacesUnpinsWhoseAnnouncementsWereCollected` |
| Several replaced slots are untested | No longer: `TestRepairKeepsSeveralReplacements` |
