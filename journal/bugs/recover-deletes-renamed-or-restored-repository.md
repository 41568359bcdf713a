# `recover` destroyed a repository that was renamed twice, or deleted and restored

**Found by** an independent model test of the operator's tools.

**How it showed.** The copy lacked one recent pack. `recover` exited with 0, and collection deleted the 30-day-old branches too.

**Cause.** It searched for a complete state only since the repository's last creation. The state after a deletion counted as complete, and that deletion was then given up.

**Fix.** The search follows renames and restores backward. A deletion that a later slot undoes needs its keys as a live repository does. The pushes that are lost under a former name are printed.

**Cost.** None.

**Test.** `TestRecentMissingKeyCostsOnlyTheChangesFromItOn`.
