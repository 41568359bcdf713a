# `repair --prefer` could not tell two pushes of one commit apart

**Found by** an independent model test of the operator's tools.

**Symptom.** An agent had pushed a commit to its own branch, and then lost the race for `main` with it. With every acknowledged commit named, `repair` still exited with 5, and with `--force` it could drop the winner.

**Cause.** A preference matched the new value on any ref, so both pushes to `main` were preferred, and neither was confirmed.

**Fix.** Of two preferred pushes that conflict, one is confirmed if it alone explains a preference and the other does not. `--prefer REF=COMMIT` decides the remaining case, in which both commits were pushed elsewhere too.

**Test.** `TestPreferenceSelectsAmongPushesOfOneCommit`.

**Cost.** None.
