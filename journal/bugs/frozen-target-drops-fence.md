# A withdrawn source landed after a canceled rename of the target

- **Found by:** an independent model check of recorded load, by reading. A Go test confirmed it.
- **Symptom:** A merge's upload was delayed. Meanwhile a rename froze its target, the fork deleted the source and acknowledged that, and the rename was canceled. The source then landed.
- **Cause:** The frozen target rejected [the fence](merge-lands-withdrawn-source.md), and the withdrawal assumed that the same rejection would hold for the attempt.
- **Fix:** A push that merges a source of a fork depends on the target's settings. A freeze and its cancellation both change those, in every release, so the log rejects the attempt and the next one sees the withdrawal.
- **Rejected:** Keeping the notice. Nothing would run the fence again after the cancellation.
- **Test:** `TestSourceThatIsWithdrawnDuringACanceledRenameOfTheTargetIsNotMerged`.
- **Cost:** A change of the target's settings costs each running merge from a fork one attempt.
