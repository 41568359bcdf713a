# `purge --all-unreachable` never succeeded while agents amended their branches

**Found by** an independent model test of maintenance.

**Symptom.** At 35 pushes a second, half of them forced, every purge exited with 1 after 8 attempts.

**Cause.** Each attempt also selected the packs of values that had been discarded since the purge began, and pack merges kept replacing those.

**Fix.** The purge retains every value that a ref loses after the slot of its plan. A superseded pruning ends once the planned objects are gone, whatever else has become unreachable.

**Wrong guess.** That retention alone sufficed. A later push can repeat a planned blob and lose it again, and the final search then reported that blob. It now follows the retained values too.

**Test.** `TestPurgeEndsOnABusyRepository`.

**Cost.** The search reads the slots since the plan.
