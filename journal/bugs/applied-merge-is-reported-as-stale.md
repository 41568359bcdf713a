# The copy of an applied merge was rejected as stale

- **Found by:** an independent model check of a record of requests under faults.
- **Symptom:** With `observed_slot`, every copy of an applied keyed merge got 409. Behind HAProxy that could be the only response.
- **Cause:** The dependencies were checked before the key was looked up, so the copy took its first copy for a conflicting merge. Rejections for a slot that did
  not exist, a source that was no commit, a limit of the token or a forbidden deletion also bypassed the key, in both directions. A dry run skipped the check.
- **Fix:** Every final rejection of a resolved request becomes its refusal, and passes through the step that reads or stores the first copy. After any other
  failure that step only reads. Deletions are authorized on the first copy's sources. A dry run checks a stated slot.
- **Test:** `TestCopyOfAnAppliedMergeGetsItsAnswer`, `TestCopyOfARejectedMergeGetsItsRejection`, `TestDryRunObeysTheObservedSlot`.
- **Cost:** Such a rejection takes a GET and a PUT.
