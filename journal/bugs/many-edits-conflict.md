# Thousands of separate edits of one file were a conflict

- **Found by:** a tester (a model).
- **Symptom:** With 5,000 evenly spaced edits on each side, a merge reported a conflict that git merges.
- **Cause:** The histogram search takes the first of the longest runs, and then searched the whole remainder again. That used up its steps.
- **Fix:** The remainder keeps its region's index, and a bound on its runs with a unique line. The search ends at a run that reaches the bound, so it finds the same anchors.
- **Test:** `TestManyEvenlySpacedChangesAreMerged`, `TestBoundedSearchFindsTheAnchorsOfAFullSearch`. `TestQuadraticInputEndsTheExactSearch` now needs a text without unique lines.
- **Cost:** A second index. Thousands of edits in a text without unique lines can still be a conflict.
