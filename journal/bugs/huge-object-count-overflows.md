# The largest `--max-object-count` refused every push

- **Found by** the operator tester (a model).
- **Symptom.** "count of referenced objects exceeds the limit of -2".
- **Cause.** Twice the limit overflowed. So could three times the limit of a tree.
- **Fix.** Both are capped at 32 bits first.
- **Test.** `TestLargestLimitsRefuseNoPush`.
- **Cost.** None.
