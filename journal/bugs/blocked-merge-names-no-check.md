# A `blocked` result named no missing check

- **Found by:** an independent model check of a record of requests under faults.
- **Symptom:** `missing_checks` was empty if the check was created after the decision, and a copy's list differed from the first.
- **Cause:** The status came from the decision, and the list from the current state.
- **Fix:** The list comes from the state on which the source was merged. That is loaded only if a rule or a check has changed since.
- **Test:** `TestCopyListsTheChecksThatTheDecisionMissed`.
- **Cost:** A past state is read in that case.
