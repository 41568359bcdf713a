# 100 unprotected branches hid a protected one from `--deny-path`

- **Found by:** an independent model test of the fixes to token limits.
- **Symptom:** With the protected pattern `*-stable` and 100 branches under `agent/`, a commit on top of `v1-stable` got 403.
- **Cause:** The limit of 100 trusted branches counted every ref with the pattern's prefix. It also counted a branch once for each of its patterns.
- **Fix:** The scan continues until it has 100 distinct protected branches.
- **Test:** `TestUnprotectedBranchesHideNoTrustedBranch`.
- **Cost:** A write that takes a denied change from a trusted branch loads all branches under the prefix of each protected pattern. Not benchmarked.
