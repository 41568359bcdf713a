# A merge reported an existing branch as deleted

- **Found by:** an independent model check of a record of requests under faults.
- **Symptom:** After a concurrent rename, a result had `"deleted": true` although the branch existed under the new name. If the source became protected
  meanwhile, the call got 504.
- **Cause:** The old name has no refs, and every absent ref counted as deleted. Only the verdict `stale` led to a new plan.
- **Fix:** Nothing is deleted or reported as deleted once the name has lost the repository. Every rejection on a newer state leads to a new plan.
- **Test:** `TestSourceInARenamedRepositoryIsNotReportedAsDeleted`, `TestSourceThatBecomesProtectedIsKept`.
- **Cost:** None.
