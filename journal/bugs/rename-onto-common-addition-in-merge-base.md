# A merge with two merge bases conflicted where git merges

- **Found by:** a comparison of 20,000 random merges with git 2.56, at seed 19536.
- **Symptom:** The merge bases had renamed different files to one path, with equal content. One of those files had a third name in the other base.
- **Cause:** Git takes our version of a file that both sides added alike, whatever its renames later write there. packlog reproduced that for only one kind of
  rename, so its virtual base had conflict markers where git's had none.
- **Fix:** The rule applies after all renames. Seeds 0 to 29,999 now agree with git: 14,664 clean merges, and no further conflict.
- **Test:** `TestRenameOntoACommonAdditionOfTheMergeBasesAgreesWithGit`.
- **Cost:** None.
