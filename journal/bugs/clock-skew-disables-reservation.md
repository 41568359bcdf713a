# An instance with a fast clock ignored reservations

- **Found by:** an independent model test with skewed clocks.
- **Symptom:** With clocks 12 s apart, a rebase of 2 s never finished beside pushes to its branch.
- **Cause:** A reservation lasts 10 s from one instance's timestamp, and clocks are corrected only beyond 30 s.
- **Fix:** A holder that keeps losing although it has a reservation adds 30 s, and then 60 s, to its lifetime. A fixed margin would delay pushes as long after
  every crash.
- **Test:** `TestSlowMergeFinishesBesidePushesOfAnInstanceWithAFastClock`. Its first version skewed only the timestamps of slots, and passed without the fix.
- **Cost:** With such clocks a merge loses up to four more attempts, and its crash delays pushes for up to 70 s.
