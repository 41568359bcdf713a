# `repair` refused a slot with an `unverified` verdict

**Found by.** The first tester of changes (a model).

**How it showed.** After the loss of such a slot of 0.2.0, `repair --force` exited with 5.

**Cause.** Two changes met. The writer of a slot now resolves that verdict, so an operation that `repair` added to a slot as a rejection was accepted.

**Fix.** `repair` asks for the verdict that the slot would give, and omits the operation if that accepts it. A resolved operation has its own slot as
its observed slot, so its old values now count as read one slot earlier.

**Test.** `TestRepairKeepsAnUnverifiedVerdictThatALaterWriterWouldResolve`.
