# Concurrent prunings exceeded the memory limit

**Found by** the collect tester (a model).

**Symptom.** Sixteen forks of a large template had each deleted a branch, and a sweep took an idle instance to three times its
`--memory-limit`.

**Cause.** Planning a pruning walks every object, and reserved nothing.

**Fix.** Each walk reserves 200 bytes per object from the server's budget. Concurrent prunings share a quarter of
`--maintenance-memory`, also in `gc`, and a larger one runs alone.

**Test.** `TestPruningsAboveTheMemoryLimitRunOneAtATime`.

**Cost.** Large prunings run one after another.
